# Admission: credits at the router, one fair queue at the store

**Problem.** Eight things could refuse a query and four kinds of thread could run one. A router refused a *shape* of query once it had
waited a second, so one busy advertiser got the others' queries of that shape refused, and every overload began with a second of late
answers. A scan that overran its thread was thrown away and started again, up to twice. Hedges had no budget. [The old design](overload.md) has its own entry.

## Credits

These were later replaced by [pace and slack](pace-and-slack.md).

The aims pull apart. Under overload, answers must stay under 100 ms, so the queue must be short. On a cold or starved machine no query may be
refused, although the queue is seconds long. The rules below were reasoned against both, and only the last was built.

| Rule | Why not |
| --- | --- |
| The store grants credits from its own queue delay | Much of a busy store's backlog lies in its sockets, where it cannot see it. The router's round trip includes that. |
| Credits = answers a second × 40 ms (Little's law), with a floor | A floor that carries a cold store, about 500, is 170 ms of a warm one that answers 3,000 a second. |
| CoDel: refuse once the delay has stood for an interval | A cold start stands for 10 s. |
| One credit more for each prompt reply, one less for each late one | It steers the median. In a fair queue the busy keys wait far longer than the median, and light replies hide a flood of heavy ones. |
| **Each reply over 25 ms takes a credit, and 200 come back each second** | Built (`Credits`), and [then amended](#stalls-at-high-rates). |

What tells the two cases apart is how *many* answers are late, not how late they are. A cold store at 100 queries a second cannot make 200 late replies a second,
so it keeps all its credits. An overloaded one makes thousands, and loses credits until only 200 a second are late: 2% at 10,000 a second.
We thought that a store which answers under 200 a second could keep its long queue. [That was wrong](#what-the-first-version-got-wrong).

A cold store does not start with few credits, as we first meant it to. That would turn a cold cluster's slow answers into refusals. Routers already prefer the copy
with fewer calls waiting, so a cold store beside a warm one gets only what it answers.

**Who is refused.** This is the dynamic threshold by which switches share a buffer. A query pays for all waiting calls, and again for those of its table (½), shape (1) and key (2).
One key can then hold 22% of the credits, one shape 40% and one table 62%, and no list of offenders is kept. A query that had credit needs none to leave a store
that failed: without that rule, the simulation refused 527 of 600 queries after three stores died, because abandoned attempts still held their credits.

## The store's queue

It is fair by tenant, then table, then key. A level is needed for tables, since a flood over 10,000 keys has no busy key. A flow is forgotten when it is idle. Ranking by the time used in the
last second was rejected on paper: the largest advertiser's light queries would wait behind heavy queries on keys that nobody had asked for.

A piece of a scan cannot be cut short, and a regular expression can make one take seconds. Three ways to yield inside one were considered.

- Virtual threads cannot be given our own scheduler.
- Letting the thread run on at a lower priority cannot be undone without privilege, and in a cold JVM every piece overruns.
- **The thread parks at its next check of the deadline, and its core goes to another thread.** Built. It may hold a lock that others need, so it goes on by itself after a second.

One restart remains. Most scans run on the I/O thread that read them, which cannot park. One that holds it for 5 ms is queued afresh, and no scan starts there for the next 250 ms.
That replaced the table of shapes' habits.

## A router that is itself the bottleneck

Its backlog is the connections that are ready in one round of an I/O thread, so each thread has the same kind of credits for requests in a round. The excess gets a ready-made 429 before its
body is parsed. Nothing is known of an unread query's key, so connections that no handler has refused in the last 5 s get a reserve of 256 a round.

An I/O thread accepted only 16 connections a round. Clients open most when rounds are longest, so the listen backlog overflowed, and they waited out TCP's retries. Accepting now has its own thread.

## Measured

All are single runs on 8 reserved cores of a 32-core virtual machine whose other cores were full, with two stores, 30,000 events a second, thin history and every answer checked. None was wrong.
The load generator shared those cores.

| Run | Result |
| --- | --- |
| 12,000 queries a second, when capacity was about 11,200 | 11,212 served at a median of 13 ms, the rest refused, none timed out. |
| 20,000 a second, on a later build with faster scans | 17,087 served, p99 55 ms. Refusals had a p99 of 48 ms. None timed out, and p99 was back to 4 ms within a second. This is not twice that build's capacity. |
| 100,000 a second, same build | **Missed.** The generator ran 4.5 s late and sent 56,000. 4,854 were served and 3,055 timed out, which led to the accepting thread. It was not run again. |
| The same two, with scan threads at `nice 5` so that I/O threads would go first | Worse: 8,927 served of 20,000, and a cold start that lasted 20 s instead of 10. Dropped. Its run was also the noisier. |
| A router cut off from metadata, twice for 20 s, at 800 queries a second (`chaos --episodes ROUTER_CUT`, on shared cores) | No query failed during the cuts. 478 answers were partial, and 14,837 stale. |
| Twelve heavy clients, with the cluster on 6 cores and the generator on 2 | No light query was refused. **Their p99 went from 5.5 to 38 ms, which misses the goal of three times.** Scan threads fill the cores that the router shares, so every hop waits. |
| One key at 16,000 a second, the same way, with the reserve and 32 credits a round at the least | **Missed:** 20% of other keys' queries were refused, and their p99 was 164 ms. |

The last run's ordinary clients also ask for the flooded key, so their connections lost the reserve too. And the router was not out of CPU, but only waiting for a core. By the profile below, a refusal before parsing costs about two thirds of one
after it, which is fair by key. So the least credits for a round went from 32 to 256, and a round is late at 10 ms, not 2. Run again, **none of the other keys' queries was refused**, and their p99 was 126 ms against 7, which still misses.
The generator, on two cores, ran 0.7 s late in that run.

## What the first version got wrong

| Seen | Cause | Change |
| --- | --- | --- |
| One key at 20,000 a second on 6 cores: 24% of other keys' queries were refused, and their p99 went from 9 to 119 ms | Most refusals came from the router, whose two I/O threads competed with twelve scan threads, and which refuses blindly. | The reserve above, and at least four I/O threads. |
| On 32 machines, all-keys queries timed out, while one-key queries took 10 ms | They made under 200 late replies a second for each router, so credits stayed whole. | `FlowPace` refuses a flow whose own backlog would take 2 s. It counts only time in which others are answered promptly, so a pause blames nobody. A call that fails late takes 256 credits. |
| Chaos seed 102 on 3 cores: about 1,250 hedges a router in 20 s, beside a budget of about 250, and over 1,000 ad hoc scans on two of the stores | One status that took 1.5 s made a starved store "unreachable". That repeats all its calls, free of the budget, on stores that lack the slots. | A store is gone only when its connection fails, or after 4 s without a word. |
| Wide queries were slower than at the release on 12 stores | *Read, not measured.* We had deleted the memory of false alarms, thinking that the budget replaced it. But a store that is called silent also loses its slots to others, whose caches are cold for them. | `Silences` is back, and a missing credit does not divide a wide query anew. |

## Stalls at high rates

On 32 cores the release held 30,000 queries a second in three runs of three, and this design refused 3% to 16% at a median of 2 ms. A store had 2,048 credits, which is 78 ms at 15,000 a second. Worse, the replies
after one stall were all late, so they took credits that needed 10 s to return, and the next, shorter stall was refused.

A store now has 4,096 credits, and late replies take them, two each, only while queries are being refused. After 250 ms without a refusal, each prompt reply gives one back. In a model of the queue, ten stalls of 100 ms at three quarters
of capacity refuse nothing, and ten times capacity still has a p99 under 100 ms. On 8 cores, 12,000 a second ran at a p99 of 68 ms with none refused. It was not run again on 32.

A client with a thousand connections never uses up 4,096 credits, so a reply that takes 250 ms also counts as a refusal.

**Open: a cold cluster far above its cold capacity.** Given 8,000 queries a second at once on 8 cores, by a client that limits its connections, the first version refused 70,547 in 25 s and 464 timed out. The last two builds refused
about 130,000, and 43,642 and 70,375 timed out in 25 and 30 s. We blamed the larger credits, and the rule above was meant to cure it, but the second figure is with that rule. The likelier cause is the router: at first most refusals were made unread, and now
almost none are, and parsing costs far more in a cold JVM than the profile of a warm one says. The host was also busier. The release was not run in this setting.

The router had also cost 190 µs a query in those runs, against the release's 110 at a higher rate. Two profiles at 8,000 a second, before and after the day's other changes to it, gave 123 and 122 µs with the same shares, so its code is not the cause.
We suspect its I/O threads, which we had doubled to 16, since each then sends fewer requests in a system call. They are 8 again. That was not confirmed.

## A cold start on two or three cores

[Later work](cold-starts.md#two-cores-again) took this further. Before the changes in the last table, `RollingRestartTest` on 2 cores had about 1,000 timeouts, half of them in its first 10 s, and seed 102 on 3 cores about 1,600. The host was overloaded, so a core was
slower than in [the earlier runs](cold-starts.md). Each thread's CPU time shows why no rule of admission cures it: in about the first 24 s, scan threads got 4 of 72 CPU seconds, and waited 78 s for a core.
Compilers, Raft, merges, loading and the generator took the rest.

| Seed 102 with one pause, side by side on 3 cores each | Queries that failed |
| --- | --- |
| Eight scan threads in place of two | 3,146 of 7,810 |
| That, and the warm-up, which `up` skips on so few cores | 1 of 4,205, and 4 while all stores were wiped |

The 5 s promise broke in both. So the warm-up stays, and its stand-in broker with it. It would help small machines most, although three of its four runs there reached under 40 queries: loading classes is what counts. It was not turned on for them,
since each store and router would be ready 11 to 15 s later. Loading only the query path's classes is the next thing to try.

## Where a query's CPU goes

Sampled at 8,000 queries a second on 8 reserved cores of a 32-core virtual machine, before stores had layouts: 120 µs in the router's I/O threads and 330 µs in a store.

| Router | Share |
| --- | --- |
| System calls: two sends, two receives and the waits, with loopback TCP and waking the peer | 41% |
| Writing the result as JSON | 10% |
| HTTP: decoding, routing and encoding | 9% |
| Choosing a store, and the RPC's encoding and decoding | 10% |
| The request's JSON | 5% |
| Lexing, and finding the plan | 6% |

The floor is those system calls, about 50 µs, and no other item is worth more than 3% of a whole query, so none was rewritten. In a store, handing scans to other threads took 7%, its sockets 8%, and
the rest was the scan. At 0.45 ms a query, 60,000 a second take 27 cores before the clients' own work.

## A stall looked like a flood

The audit at full load had 163 refusals that the release would have waited out: 77 as the load began, and 86 just after quorum returned. All but four were for the largest key or for all keys.
A flow's pace was forgotten whenever it had nothing waiting, so 16 calls and an eighth of a second without an answer predicted a wait of 2 s. In `CallWindowTest`, a key with 150 queries a second
that stalls for one second had 133 refused.

| Option | Verdict |
| --- | --- |
| Refuse only after the backlog has lasted for seconds | Reasoned only. A flow that was never quick would queue half a minute's work meanwhile. |
| Remember the pace of a flow's last 512 answers, across idle spells | Built. That key has none refused, and a flow that was never quick is judged as before. It cannot help a cold start, which has no history. |

## Capacity before credits rode out stalls

The standard run with 60,000 rows in each hour of history. The first release, `ce3d4bf`, and `c487387` ran alternately under one generator.

```bash
bin/varve bench --history-rows 60000 --warmup 25 --duration 20 --ladder 15000,30000,45000,60000 --step 4
```

| Figure, for each run | First release | `c487387` | Goal |
| --- | --- | --- | --- |
| p99 ms at 1,500 queries a second | 6.2, 6.4, 5.6 | 5.3, 6.1, 5.5 | 4: **missed** |
| p99 ms at 15,000 | 4.6, 5.0, 4.8 | 5.0, 16.0, 4.6 | |
| At 30,000 | p99 of 9.0, 55 and 7.2 ms | 3%, 16% and 3% refused | 60,000: **missed**, and worse than the first release |
| Event to visible, p99 ms | 220, 180 | 200, 200, 260 | |
| The cluster's cores | 5.1, 4.7 | 5.1, 5.6, 5.1 | |

One run of the first release was ended before its answers were checked.

At f7ab70e, with thinner history, two runs of three held 30,000 a second, as did the release. [Another entry](earlier-figures.md#thin-history) has them.
