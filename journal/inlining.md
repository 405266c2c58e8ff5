# What a query costs, and a flag that made decoding five times slower

**Problem.** The goal is 0.1 ms of a store and a router for each query, and 45,000 a second on `full`. **Neither is shown by this work.** It follows [an earlier profile](cpu-a-query.md).

At 20,000 queries and 150,000 events a second, on thin history and 16 reserved cores, a query cost the router 130 µs and the stores 224, ingestion included. The p99 was 10.6 ms.
The best second of a flood answered 34,800 at 290 µs. These are single runs.

| Router | % | Store | % |
| --- | --- | --- | --- |
| System calls, half of that waking threads | 38 | Reading the tail, files and summaries | 14 |
| Parsing JSON | 5 | Planning the reads | 12 |
| Streams in an attempt | 3 | Prefetching | 9 |
| | | System calls | 8 |
| | | Deriving layouts | 7 |
| | | Merging cached results; recording them; encoding | 5 each |
| | | The young collector | 5 |

## Decoding

The profile showed a check of the memory's session for each decoded value, which a compiler should move out of the loop.

**A wrong guess.** A store reads both heap and native memory, and a small test of that mix took 2.7 ns a value against 0.9. Separate calls for each kind brought the test to 0.67.
In the real class they gained nothing. That design is in the history as "Read heap and native bytes through separate calls".

**The cause** was [our own limit on inlining](warm-up-flags.md). The one-line method that read a value compiles to over 600 bytes, so it was called for each value. The loops now read the memory themselves.

One thread's CPU time on a busy machine, in ns a value of native memory, after both kinds have been read:

| | Decode 22 bits | Decode every fourth | Compare 8 bits |
| --- | --- | --- | --- |
| Before | 4.5; 5.2 | 5.7; 6.6 | 1.04; 1.09 |
| Before, without the flag | 1.1 | 2.0 | 0.50 |
| Separate calls, and two values a read | 1.8 to 3.3 | 4.3 to 7.2 | 0.74 to 1.24 |
| **The read inside the loop** | 1.1 | 2.0 | 0.31 |

Decoding was 4 to 10% of a store's profile on thin history, and half of rolling up a rewritten hour. The gain in a cluster was not timed by itself.
`HitsBench`, whose time goes to strings, took 24.5 CPU seconds before, 24.2 after, and 23.1 without the flag. Its profile showed no other such method.

## Smaller changes

These are shares of the scans' samples, in one profile before and one after. The two had different rates of events.

| Change | Before | After |
| --- | --- | --- |
| A loop in place of two nested streams, for each shape of rollup that a scan meets | 2.7% | 0.3% |
| A window whose cuts fit a rollup's grain is covered in one step, not one for each minute | 4.4% | 2.1% |
| A merge grows its table of groups at once (`86691d97`) | 1.8% | 1.8%, so it was undone |

## Tried and left

| Trial | Result |
| --- | --- |
| G1 with huge pages, in stores and routers | The rehearsal took 13.4 s for 17.0, and the cold start was late for 4 s in place of 6. At 20,000 a second a query cost 376 µs against 354. Stores paused for 7 to 42 ms every second or two, which would be the p99. |
| Three routers side by side on busy cores: ZGC, ZGC with huge pages for code, G1 | 334, 323 and 260 µs a query. G1's gain did not show on quiet cores. |
| Sharing answers in the router even if they come from one store | No answer was shared in the standard mix. We did not find out why. |
| Twice the I/O threads in a store | The run was too noisy to tell. |

A store makes about 100 KB of garbage for each query. Half of it is the scans', mostly in merging cached results of 10,000 groups.
