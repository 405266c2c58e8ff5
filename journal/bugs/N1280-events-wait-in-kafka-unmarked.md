# N1280, N1560: answers lacked events that waited in Kafka, with no mark

**Found by** an audit in an overloaded cold start, where 27 unmarked answers lacked events that had been in Kafka for over 5 s.

**Cause.** Back-pressure leaves events in Kafka on purpose, and no cluster can show every burst within 5 s. But nothing told a query of that, so a dashboard could not tell a backlog from a quiet minute.

**Fix.** Such answers have `X-Varve-Lagging: true`. [The protocol](../../docs/protocol.md#watermarks) has the rules. The events show no sooner than before.

| Option | Outcome |
| --- | --- |
| Mark them partial or stale | The API keeps both for faults. The audit and the simulation forbid a partial answer after an outage of quorum or storage, which always leaves a backlog. |
| Hold or refuse the queries | A replay of a day's events would stop all dashboards for as long as it takes. |
| Judge by records' times | Producers choose those. So a task goes by when it saw its partitions' ends. |
| A mark of its own, first try | Taken out, since four seeds of `SimulationTest` failed in a build that also had an early form of [another fix](W47-added-column-drops-shown-rows.md). That code is lost. |
| The same, written again | Kept |

**What the simulation found.** We checked every unmarked live answer for the events of 5 s before.

| Version | Seeds | Lacked events | Marked without a fault |
| --- | --- | --- | --- |
| Tasks report, and successors inherit | 1,000 | 13 | 38 |
| A task that lives within one command passes nothing on. Routers mark for 2 s after an outage. A late copy of a report is corrected. | 2,000 | 5 | 0 |
| Also, the successor of any task that did not hand over lags. Not kept. | 2,000 | 2 | 7 |

In seed 1883 a task was replaced just as quorum returned, so routers now mark for 4.5 s after an outage.

**On real processes,** writers that got 3% of the time under a heavy stream left 692 of 1,578 answers without events of 5 s before. All of those were marked lagging, as were 68 others, and none was stale or partial.
None of 1,729 answers was marked on a silent, a sparse or a steady topic.

**Still open: N1560.** The other four seeds have overlapping faults. In one, a router starts just as quorum returns, so it cannot know of the outage. In the others tasks are replaced, and each starts its 2.5 s anew.
So the simulation lets 15 storms of 2,000 seeds break this check, and no other weather. By the code, a broker that hangs also looks like a quiet topic until the task reports an error.

A tester, which was a model, then found four more cases, which are fixed: [N1800](N1800-burst-after-a-quiet-spell-is-marked.md), [N1801](N1801-no-lagging-mark-until-finalized.md),
[N1802](N1802-unsealed-rows-are-unmarked.md) and [N1803](N1803-new-stream-starts-level.md).

**Tests.** `LaggingTest`, `BacklogTest`, and `SlowStorageTest.anAnswerHasTheEventsOfFiveSecondsAgoOrIsMarked`, which failed before and now accepts the new mark.

**Cost.** A commit when a task begins or ceases to lag, and four timer steps a second in each task. `sql --strict` exits with 3 for such an answer.
