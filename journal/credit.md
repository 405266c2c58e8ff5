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
