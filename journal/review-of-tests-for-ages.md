# Review of the tests of ages, cuts and credits

A model that had written none of them read these tests' changes since 72c6eb43. What was lost is restored, and passed without a change of the product. No seed, limit or workload of an existing case changed.

| Test | Verdict |
| --- | --- |
| `AgeChecks`, tasks that lived under 1.5 s | **Looser, and narrowed.** The excuse is sound: such a task may never have been sighted, so the age is a true bound, and `checkTruth` still holds it to the broker. But it also applied on remote storage without setbacks, where nothing should replace a task so often. It now needs setbacks. It still cannot tell a needless change of task from one that a setback caused. |
| `AnswerChecks` | **Weaker in two corners, and restored.** Any lagging mark in calm weather used to fail. The new checks skipped answers from snapshots and locks, and tables without a stream. The first may now never be marked, and the second not in calm weather. Once finalized, the rest is stricter. |
| `OlderMarksTest` | **Weaker, and restored.** Its share of late storms is the old one, 3 in 400 for 15 in 2,000. But none of its seeds had a unique table, and the check of 5 s skipped those. It no longer does, and 40 such seeds run. The marks of 0.5.0 still get fewer seeds than when they were the only ones. |
| `LaggingTest` | **Weaker in one case, and restored.** Once allocations went on, the rows had to show within 1 s. Five new causes joined that case, and all got 3 s. The first has its 1 s again. The waits of 5 s are the promise itself, and an early mark now fails. One case went with its mechanism, in which routers asked writers. |
| `Overwrites` | **Weaker, and restored.** A record that was committed before its job could be kept only if it lay past Kafka's noted ends. `CutRequest` took the product's own positions instead, and bounded them only in the seeds that fill a cut. The old bound now holds in all. Those seeds are otherwise stricter. |
| `RestoreModelTest` | As strict. It only gained cases. An erasure now waits for a snapshot by design, and stored catalogs must still forget the segment within 20 minutes. |
| `CreditTest` | As strict as after [its last review](review-of-tests-for-serving.md), or stricter. The new case for N3082 had its even keys replaced by uneven ones a commit later. It now runs with both. |

## Changes since c756ea27

These were read, and not run.

| Test | Verdict |
| --- | --- |
| Three cases of `TombstonesTest` | As strict for loads: each still demands that exactly the erased row is dropped and its look-alike is stored. **They no longer demand that of a backfill,** since the product gave that up. A backfill with such a look-alike now fails, which the case for N3002 demands. Two of them still send the erased rows themselves by backfill. |
| `BenchTest.sendersShareOneTable` | The same limit, on a count of committed rows in place of the report's figure. A failed count is 0, and so fails. **One loss, not restored:** no test now reads the report's count of stored rows. |
| `ManySegmentsTest` | Stricter. It has the same parts and the same heap, and also demands the refusal. |
| `BacklogFilesTest`, `DimensionSealTest`, `S3DeadlinesTest`, `MonitoringTest` | As strict. They gained cases, or followed a rename. |
