# B25, N1280: unmarked answers lacked live rows that were due

**Found by** the wide audit, in one run. Only its report was kept, so the causes below are inferred from its times and counts. Each was then shown in a small test. The full load was not run again for this file.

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

**Not fixed: N1280.** In an overloaded cold start, 27 answers lacked events that had been in Kafka for over 5 s. Only that sentence of the run is left.
A burst that takes a task over 5 s shows the same in the simulation, and is marked in `SlowStorageTest`. Slow stores and slow storage did not show it there.
Such events are not acknowledged by Varve yet, and back-pressure leaves them in Kafka on purpose, for up to 15 s a read. No finite cluster can show every burst within 5 s.
So promise 4 does not cover them, but a dashboard cannot tell a backlog from a quiet minute. `partial` cannot say so, since the API keeps it for faults.

**Tried: a mark of its own.** A task noted its partitions' ends at each fetch, and told the catalog if it had not published that far 2 s later. Successors inherited that, and routers gave a header.
It matched the missing rows at every step of a test with random faults, and worked on a real broker. But four seeds of `SimulationTest` failed in a build that also had an early form of [W47's second fix](W47-added-column-drops-shown-rows.md).
Three had partial answers without quorum, which that fix gave by itself too. In seed 609 a live row came late, and we did not find out whether the mark's extra commits caused that. So it was taken out.

**Tests.** `ServedOffsetsTest` and `SlowAllocationsTest`.

**Cost.** A commit may wait for one allocation. A stream's `GET` may wait for an epoch.
