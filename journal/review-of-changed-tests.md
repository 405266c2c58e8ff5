# Review of changed tests

A test that is wrong may only be replaced by one as strict. A model that wrote none of these changes compared each test with its older version.
A verdict is from reading, unless it names a run.

## Since 0.4.0

| Test | Verdict |
| --- | --- |
| The simulation lost no file of rows set aside (f72c8ce0) | **Weaker, and partly put back.** 150 further seeds lose such files until the users stop. With that commit's rule taken out, 3 of the first 60 fail. These seeds reset no stream after such a loss, since the ledger cannot tell which rows a file holds. So giving a file up has only its case in `InboxRulesTest`. |
| `Overwrites.excuses` (7d7de14c) | **Weaker, and tightened.** Either error excused either kind of job, in any hours. Each now excuses its own kind, and a compaction only in hours that an overwrite asked for. |
| `BrokenTokenFileTest` to `TokenReloaderTest` | **Weaker, and put back for rights:** every slip of one key, and nine ways to comment out, move or narrow a token. Titles and UTF-16 are not. That no slip locks everyone out cannot come back, since [E17's fix](bugs/E17-token-file-keeps-rights.md) does so on purpose. |
| `RegistrySweepTest` to `ManyCallsTest` | **Weaker, and put back.** The sample had moved to a cluster, with other cases and larger heaps. The old 15 cases run on the small heap again. |
| `UniqueTablesTest` stops the worker (091bd898) | The same assertions. A merge in flight could undo the loss that the test sets up. Both tests of lost files now meet only a restarted worker, and only the simulation's `MislaidFiles` meets a running one. |
| `Repeats.checkPositions` (f0a74e08) | As strict. The exception holds only while rows are set aside, which no older seed reaches. Positions still may pass no unsealed row, nor stand before one that the replace takes away. |
| `RecordKeysTest` (c28371a7) | As strict. That one right record ends a suspicion was the bug N963. The case that was marked for it now passes. |
| `ShownRowsTest` (61685e39) | As strict. Adding a column is no longer refused, and `AddedColumnsTest` has cases for the shown rows that the refusal protected. |
| `RetainedSourceTest` (7048411b) | Stricter. Eight lookups must fail and change nothing. Three had to succeed, and still must with `acceptLoss`. |
| `S3RepliesTest` (2b6947e8) | As strict. It gained one write before its first case. |
| `SqlServiceTest` (486ed8c0) | As strict. The feed that was ahead is gone because `SqlService` has no feed. The assertion stays. |
| The split of `RerunsTest` | As strict. A script found every method's body unchanged, some in `RotatedLogsTest` and `LockedExportTest`. |

## Before 0.4.0

| Check | Verdict |
| --- | --- |
| `SlowStoresTest` (6c898ca8) | **Weaker, and put back.** Any one marked answer within 2 s had come to suffice. The three fixed instants are back, with new records waiting. The two waits of 5 ms were setup, and no limits. |
| The broken rule that an undo revives spares (e9e1f49d) | Its successor is as strict. With that patch applied, `UniqueTablesTest.anUndoBringsBackNoRepeatOfAnEventThatWasDeletedBefore` was run and failed, with 3 rows for 2. |
| `BinVarveTest`'s warm-up, and 8 forks for 12 (d7a98d70) | **Weaker, and left so.** Both failed for want of CPU, and would fail CI now and then. |
| `LiveRowsTest` (6c898ca8) | **Weaker in time, and left so.** Rows now show only once a commit's cut names them, so it waits longer for them. Its two deleted cases were of shared cuts and `fixLiveRows`, which are gone. |
| `LIVE_IN_1_S` on one router (6c898ca8) | **Narrower, and left so.** [`read` is what that router's queries have](bugs/B25-live-rows-that-were-due.md). The same commit holds all routers to the same live rows at each commit. |
| Seeds to catch a broken rule | 500 again, but for two rare races. Those get the 2,000 that `SimulationTest` runs. |
| `Watch.expectCommitsNow` (13c3ee29) | As strict. It skips only a router that the audit itself holds out. |
| `compact-current` (76f91983) | As strict, by that commit's manual. The exception is for the variant that it added, whose writers are stopped. |
| `WidthsTest` (e0691105, dd8960bf) | As strict. The exact widths changed with the design, and are still exact. The inequalities are in new cases. |
| `LayoutsTest` (ad44274f) | Stricter. The two minutes are a pause that layouts must survive, and a busy layout must now make way too. |
| Five broken rules in scripts | As strict. Each patch must break a named promise in every run. |
| `SimulationTest`'s skips | They apply only if other seeds are asked for. |
| `FlowWindowsTest`; `BrakeTest`'s p99; cancellations in `SlowStoresTest` | The first skips nothing now. An earlier review found the others restored by 47f61900. N543 was a new case, and no loosening. |

For deleted tests, only names and commits were compared, and not bodies.

| Deleted | What became of it |
| --- | --- |
| `SharedCutsTest`, and cases of `ScatterTest` and `TaskMirrorTest` | Shared cuts are gone. `CutsTest` and new cases of both classes test what replaced them. |
| `WarmPeersTest`, `RoomTest`, `RoomKeeperTest` | Their code was taken back. So [N260](bugs/N260-more-segments-than-heaps-hold.md) has a remainder, which `ManySegmentsTest` now shows. |
| `QueryLoadsTest`, `StoreMemoryTest` | `WavesTest`, `MemoryLedgerTest` |
| `ParallelScansTest` | Moved, with all its cases |
| `CrowdingTest`, and cases of `JvmFlagsTest` | `ProfileTest`. None is named for compiling the query path at a node's start. |
| One case each of `S3FailureTest`, `CallWindowTest`, `RunQueueTest`, `CatalogTest` and `MergesTest` | Each has a successor for the changed behaviour, two of them in `FlowWindowsTest` and `HandOverRulesTest`. |

**A wrong guess.** We first demanded a marked answer 2 s after a writer's kill. By then its heir has shown every row, so the test demands all of them instead.
