# HTTP and RPC on shared event loops

**Problem.** A dashboard query is one HTTP request and, for one key, one call to a store. The goal is
15,000 of them a second at a p99 of 7 ms, on nodes that also pass 64 MiB uploads along. Each hand-over
between threads is a wake-up, which a busy machine delays.

**Options.** These were reasoned; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which connection carries a call? | One for each pair of peer and event loop, so a query stays on its client's thread. | One for each peer: fewer sockets, but two hand-overs for most queries. |
| When to flush? | After the loop's other ready work. An idle loop sends at once, and a busy one batches. | A 1 ms timer. It pays when each query goes to 48 writers, but ours asks one store, and it would add up to 1 ms each way. |
| Large messages? | Methods marked bulk get their own connections, which both ends keep on other threads. HTTP bodies above 128 KiB are joined and handled there too. | Interleaved chunks on one connection: more protocol, and the copying stays on the query threads. |
| Pipelined HTTP? | One request at a time. | Running them together, which reorders writes. |
| A peer that vanishes? | The kernel drops the link after 10 s unacknowledged. | Pings, which add idle work for every pair of nodes. |

**Measured.** `wrk -t2 -c64 -d6s` posting one `SELECT COUNT(*) ... WHERE k = 1` on a two-row table, through
one router to two stores, after 18 s of warm-up. The 32-core machine was very busy (load average near 100).

| Connections | Queries a second | p50 | p99 | Router CPU for each |
| --- | --- | --- | --- | --- |
| 64 | 40,064 | 1.32 ms | 8.24 ms | 55 µs |
| 1 | 1,792 | 0.44 ms | 5.69 ms | 194 µs |

These are whole queries, planning and scan included, and the tails say more about the machine than the
code. The warm-up itself had a p99 of 480 ms, and a cold router on a busy machine served only 4,005 a
second in its first 6 s. A restarted router is slow until the JIT has run, and nothing warms it yet.

**What changed on the way.**

- Routes first saw a request only when its body was whole. A replace's commit could then overtake a part
  that was still on the wire, so an upload route is now told at the request's head.
- A bulk connection changes threads after its greeting and before TLS starts. Bytes sent in that gap would
  have been read as frames without TLS, so they now end the connection.
