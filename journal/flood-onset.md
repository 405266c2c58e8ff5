# The first seconds of a flood, and of a router

**Problem.** [Floods and faults missed their goals](brake-repairs.md) for latency. At ten times the capacity the p99 was worse than 0.3.0's, and a paused leader seemed to stall queries for two seconds.

**The paused leader is explained, but not mended. `overload` still misses its goal, and no change here has been shown to help it.** No checked answer was wrong.

## Floods

Runs had half the standard load on 16 reserved cores, and surges of 8 s. Each row is **one run**. The cores answered 20,000 queries a second with a p99 of 11 ms.

Offered 100,000 a second, the router read this many in each second:

| Second | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Answered | 15,000 | 12,000 | 12,000 | 15,000 | 19,000 |
| Refused after parsing | 17,000 | 39,000 | 28,000 | 21,000 | 21,000 |
| Refused unread | 1,000 | 8,000 | 32,000 | 58,000 | 84,000 |

The generator opens 10,000 connections at once, and each needed five refusals before it was refused unread. That took four seconds. Their backlog then stood in the generator, and was nearly all of the latency.
Sixteen I/O threads also have 625 of those connections each, so the limit of 768 requests in a round never applied. The release's eight threads did reach it. That this made 0.3.0 better is reasoned.

| Build | 40,000 offered: answers a second; p99 ms | 100,000 offered |
| --- | --- | --- |
| `228d70bb` | Not run | 16,598; 2,155 |
| `86691d97`: one refusal is enough against a connection that never had a good record | 23,270; 743 | 25,104; 3,270 |
| `a99ead7b`: it is enough against any that is not trusted now, once a round is 9 ms old | 13,322; 1,080 | 8,460; 6,322 |

- **The last row is void.** Another program had up to 13 of the cores.
- **The second rule was too weak.** Half of the requests that were read got answers, so most connections had a good record at some time.
- **We broke the generator in the same build.** Its six threads are full at about 160,000 a second, so we added a second set. The first had taken nearly all file descriptors, and the second got 2,000 connections.
  On 32 idle cores that build had a p99 of 828 ms at twice the capacity, and **7,236 ms** at ten times. The generator now has one set of eight threads.

That build had three more changes, which were not timed apart:

| Change | Evidence |
| --- | --- |
| A review looks only at windows that are braked or may be overfull | It went through every key's window up to a hundred times a second, under the lock that each leg needs: 2% of a flooded router. |
| The search for silent stores drops finished calls from the front | It went through all calls each 5 ms: 4%. |
| The rehearsal has crowds and failing queries | The optimizing compiler had 9% of a flooded router. **It still had 23% in the first seconds of a flood on one key.** |

**What is left.** Answers a second rose from 13,000 to 35,000 over the first six seconds of one surge, on the same cores. So a short surge mostly times the compilers, the generator's among them.
The benchmark's own surges last 30 s, and were not run. A flood on one key gave other keys a p99 of 239 ms before these changes and 825 ms after, with 82 refused, all in its first four seconds.

`burst` at half the load had a p99 of 51 ms, and 88 in its worst two seconds. Half the load is a quarter of the work in the tail, so that does not show the goal. It was not run at the full load.

## The paused leader was a cold router

A router that was not restarted never had a stale snapshot during the pause. The benchmark pauses the leader just after it has restarted a router. That router took queries while it was loading classes and rehearsing,
and held some for 3 s.

| Option | Verdict |
| --- | --- |
| Rehearse before answering anything | Reasoned. A cluster's only router would be down for 10 s longer. |
| Forward queries to a warm router | Reasoned. The peer may be at a later commit than this router's first own answer. |
| 503 whenever another router is warm (`1a166345`) | On 32 idle cores, the p99 of that fault fell from 1,869 ms to 19. **It failed `RollingRestartTest`,** and was undone. |
| The same, but never again once it has answered, and peers are sought only in a current timeline | We infer that the first version answered a query and then went back to 503, which a client takes for a failure. This one passed that test twice. It failed a third run, on ten cores with a load of 180, by timeouts and 429s and with no 503. **It was undone too,** until the test has run on quiet cores. Its commit is "Keep a router starting while another is warm". |

So a restarted router still answers while it is cold. A load balancer that waits for `/health` sends it nothing meanwhile.

In that run of `1a166345`, every other fault but a killed router had a p99 of at most 23 ms. Nothing was refused or timed out, and the cold start was late for 10 s, by up to 5.

## Cold starts

Four new stores answered 550 of 3,000 queries a second for three seconds, and took seven more to work that off. They had no layouts yet, so a query read over 100 files. The machine was full:
each scan thread got a tenth of a core, and the stores' compilers used nearly as much as their scans. Nothing was changed for this.

A rehearsal spends 38% of its time in the compilers, and about a fifth in the other role and the clients. A rehearsal of one role was not built.

## `System.gc()`

Four light writers ran side by side for three minutes, at 6,250 events a second each.

| Collector | CPU s | MiB |
| --- | --- | --- |
| Serial, with `OldGenerationLimit` | 9.9 | 174 |
| Serial without it | 9.3 | 148 |
| G1 | 9.5 | 177 |
| Parallel | 9.5 | 170, and rising |

So a steady writer no longer needs the call. It was kept, because it also shrinks the heap after a backlog or a large append, and that was not tried without it.
