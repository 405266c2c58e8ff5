# B25: unmarked answers lacked live rows that were due

**Found by** the wide audit, in one run. Only its report was kept, so the causes below are inferred from its times and counts. Each was then shown in a small test.

**How it showed.** The 144 answers were of two kinds. The report prints an episode when it ends, so neither came just after a loss of storage, as we first thought.

| Check | Answers | When the report's samples came | What they lacked |
| --- | --- | --- | --- |
| `LIVE_IN_1_S` | 126 | 9 s after a writer's storage was back, about when it gets tasks again | Rows below a `read` that the same router had given a second before |
| `KEEPS_UP` | 18 | 5 s after each request to storage had begun to take 500 ms | Events that had been in Kafka for just over 5 s |

**The first cause.** A stream's `read` was never below `committed`, which comes from the leader. But a router's queries may be up to 2 s behind the leader while stores load a commit. So the answers kept their promises, and `read` did not.
This could also explain the 47 answers in [the audit's journal](../the-audit.md), whose record is gone.

**Fix.** The stream's `GET` waits up to 2 s for the router's queries, and `read` is then only what their timeline is known to have. It can be below `committed`.

A tester had also seen `read` = `committed` = 3 and then a count of 0, beside a record of 4 MB. Such records alone did not repeat that. With both stores paused for 1.4 s, release 0.4.0 gave an unmarked count below `read` in 4 of 6 tries, and the fixed code in none.

**The second cause.** A chunk with a late event waits for an origin, which takes about a second on such storage. The task's next commit closed the chunk's other origins meanwhile, so it had to ask again.
An event thus waited for four allocations and its cut. In `SlowAllocationsTest` that came to 4 to 5 s.

**Fix.** No generation is cut while a chunk waits for origins. The same test then stays under 3.5 s. Asking for more spares was there already, but stops at its bound.

**Since then** the wide audit has held both checks at the full load, at `2b6947e8`, in 445,978 and 137,306 answers. Events that wait in Kafka [now mark answers](N1280-events-wait-in-kafka-unmarked.md).

**Tests.** `ServedOffsetsTest` and `SlowAllocationsTest`.

**Cost.** A commit may wait for one allocation. A stream's `GET` may wait for an epoch.
