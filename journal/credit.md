# Credit from answers, in place of the brake

**Problem.** [The brake](brake.md) had grown to 642 lines and 24 constants, with five signs of trouble, blame, and rules for cold stores. Its one lock held a saturated router's threads for 1.7 to 3.5 s a run.
It took the router's own lag for a store's queue. Where a store's queue lay in one socket, light queries still waited for 2.4 s (N543).

All of that had one cause. The brake could only refuse, and a refusal does harm, so it had to wait for proof. By then the queue was long, and shared with bystanders whom it had to tell from the flood.

## Two designs

| | Windows, `32c459c4` | Credit |
| --- | --- | --- |
| Rule | A key or shape whose legs have been late for 0.5 to 2.5 s gets a limit, if its table has most of the legs. A late answer takes half a place. | Each answer grants its shape credit for its run time and 20 ms. Once an answer is late, legs beyond the credit wait in the router. |
| Excess is | Refused | Held, and refused only if that queue stands |
| `BrakeTest` | **Fails 4 of 13:** light queries fail in three, and cold stores are refused in one. | Passes all 13, with N543's |

Credit was kept. **Holding a leg does no harm, so it can begin with the first late answer.** The store's queue then never grows long, bystanders are never late, and nothing needs to be blamed.
Keys take turns in their shape's queue, so there is no level for keys or tables. Refusing can be as patient as a cold start needs.

The review had stores grant the credit explicitly. A store cannot see the queue in its own sockets, though, and the time that a scan ran is all that a router needs from it. So no message changed, and the rule works with stores of 0.5.0.

| Detail | Why |
| --- | --- |
| A key with less than an equal share of the credit is sent at once. | Otherwise it would wait for the next answer to a flood of slow scans. |
| The router's last rounds are added to the wait that is allowed. | A prototype that counted them served 1,600 of 70,000 a second, and 7,700 to 9,300 without. |
| Short scans always have 50 ms of one core, up to 128 legs. | With 20 ms, a delay of 200 ms that is no queue let through 3,000 a second, against the old brake's 5,000. |
| Credit stops binding a second after the last late answer. | A paused store, or legs that are stuck on storage, must not block the shape. |
| Patience is 2.5 s, not a quarter of the timeout, while most answers are prompt. | Without it a heavy flood's first queries waited for 15 s. |

Adding one leg for a prompt answer and taking one for a late answer was only reasoned. Under uneven keys a fair store answers four in five promptly even at twice its capacity, so such a limit would never bind.

**Cost.** A held leg leaves on the thread that got the last answer, so its response changes threads once. A wide query whose held leg is refused has wasted its other legs, which is why nearly all refusals come before any leg is sent.
A client with few connections is no longer refused at all. It gets what the stores can answer, and its queue stays its own.

**N763** is not the brake's. Its timeouts came from stores too busy to give their status, and such a query now gets 429.

**N2420.** A tester found that a cancelled query's held legs were still sent: 774 of 1,000 in the new case of `BrakeTest`. They are now dropped.

## Sharing answers

With short scans on their own threads, a store's profile was flat, and admission about 5% of it. Merging and finishing groups was a fifth, which we put down to the 4% of queries that read all keys.
At 30,000 queries a second, dozens of those meet within a commit. So a router that gets over 4,096 a second now shares any grouped answer that was asked for lately.
Below that rate little would be shared, and stores would no longer see the queries that they derive layouts from.

## On a busy machine

Every row is **one run**, unless it says two, on 8 cores, of which the cluster got 3 to 5, with one store. The machine's load was 70 to 230, so only large differences mean anything. No checked answer was wrong.

| Build | Offered: the others, and a flood | Others refused beside a key's flood | Beside a table's | Beside heavy queries |
| --- | --- | --- | --- | --- |
| The old brake | 3,000 and 24,000 | 3,143 of 20,700 | 11,187 | 0 |
| Windows | The same | 3,853 | 2,041 | 17 |
| Credit, `4cc2627d` | The same | 4,577, and 4,610 in 5 s with no flood | 8,134 | 0 |
| Credit, with a room for other keys | 1,200 and 30,000 | 743 of 8,200 | 2,664 | |
| And shared answers, `1aac205a` | The same, two runs | 9, 0 | 962, 124 | |
| And the rules for a full router, below | The same, two runs | 0, 4 | 0, **1,139** | |

These runs do not rank windows and credit: `BrakeTest` did. They did show two faults of the first version.
An equal share of a full queue was too little for the second busiest key, so other keys now have a room of their own beside the busiest.
And a client with 4,096 connections was never refused, and timed out in its own queue. A queue now also stands once it has outlasted 16,384 answers.

### A full router

Leaving out the router's own lag has a price: when the router is what is full, no store is late, and nothing is refused. Its shedder then cannot tell which connections flood.
In a round of over 768 requests it also refused new connections unread, and a bystander's pool opens those as soon as its answers slow down.
So while a thread is backlogged, a shape may have 256 legs at a store, beside those of its busiest key, and a connection that was never refused is always read.
The two changes were not timed apart. With them, 30,000 a second on limited connections had no timeout in either run of 8 s, against 113,898 and 11,791, but still a p50 of 6 to 8 s.
For bystanders **they show no gain beyond the noise,** and their p99 was 1 to 3 s. A key's flood got fewer answers with them: 5,400 and 3,900 a second, against 6,300 and 8,700.
**This has not run on 32 cores, and K18 stays open.**

**The second change (e42d4038) is undone.** It let one round read any number of new connections, and `HttpServerTest` holds that bound, since a flood opens thousands. So the figures just above are not of the present code, and a bystander's new connections can still be refused (K18).

## On 32 cores

Three alternate runs of `5a9c9020` and `1aac205a`, which has short scans on I/O threads, credit and shared answers, and others' work on warming and fetching. **They were not timed apart.** No answer was wrong.

```bash
bin/varve bench --variant overload --overload queries --query-capacity 35000 --times 2 --surge 10 --calm 4 --history-rows 20000 \
  --queries 6000 --warmup 35 --duration 5 --ladder 24000,32000,40000,50000 --every-step --step 6
```

| Offered a second | Thousands served before | After |
| --- | --- | --- |
| 24,000 | 24.2, 22.2, 21.2 | 24.4, 24.0, 24.4; one run refused 1,500 |
| 32,000 | 29.1, 26.9, 26.6 | 31.9, 32.1, 32.1; none refused, and a p99 of 72, 201 and 55 ms |
| 40,000 | 18.7, 28.9, 29.0 | 37.6, 31.9, 34.9 |
| 50,000 | 16.8, 28.0, 26.6 | 47.4, 34.9, 38.0 |
| 70,000, on any number of connections | 25.3, 23.3, 24.6 | 32.4, **22.5**, 29.5 |
| The p99 of those answers, ms | 654, 497, 484 | **1,175, 1,888, 1,627** |
| CPU a query at 32,000, ms | 0.60 to 0.66 | 0.47 to 0.53 |

**40,000 a second and 0.3 ms a query were missed.** At 50,000 all roles and the generator take 26 to 28 of the 32 cores. The stores' CPU fell by 12%, and the router's not at all.
In a profile on 8 cores, 27% of the router's time was the kernel's and 7% went to parsing JSON. In the store, 43% read rows and cached groups, 13% planned, and 9% encoded. No single part is large, so the next gain must come from doing less for each source.
