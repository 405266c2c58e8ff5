# Review of changed tests

A test that is wrong may only be replaced by one as strict. A model that wrote none of these changes compared each test with its older version.
A verdict is from reading, unless it names a run.

## `LostDiskTest`

| Change | Verdict |
| --- | --- |
| Three tries at taking storage from a leader (2fb66797) | **Weaker, and undone.** A leader that gave up without storage in every second run would have passed seven times in eight. [The cause of the lost term](bugs/N1930-lost-disk-test-loses-its-leader.md) is not fixed. |
| A wait for the cluster's id (72ace99d) | **Weaker, and undone.** It left out a kill in a cluster's first second, after which a replica could refuse its own storage. A new case was run and failed, and [the product is fixed](bugs/N1932-sole-replica-is-killed-before-its-id.md). |

## Since 2b6947e8

Tests that only gained cases, or followed a changed signature, are not listed.

| Test | Verdict |
| --- | --- |
| N1280's test in `SlowStorageTest` (956b502e) | **It accepts a third mark, and that stays.** The events show no sooner, and a client that knows only the two older marks is told nothing. Tightened and run: the older marks no longer pass, and 3 s later the answer must be whole and unmarked. |
| The simulation's new 5 s check (956b502e) | New, but it skipped storms, which are three seeds in four. **Partly tightened:** at most 15 storms of 2,000 seeds may now break it. One did, and with the mark ignored 9 of 300 did. It cannot be none while N1560 is open. It also skips unique tables, and any marked answer. |
| `AnswerChecks.lacksUnsealedRows` (e2af1088) | **Weaker, and left so.** A unique table's answer in calm weather may now be marked lagging. [Two tighter forms failed.](#the-excuse-for-unsealed-rows) |
| `DictionaryBuilderTest` to `OneHashCodeTest` (ecc881e0) | **Weaker, and partly put back.** The bound had gone from 5 times to 60, for seven uses in place of one. Six now have 10, the old one among them. In seven runs they took up to 2.5 times, but 4.1 without the optimizing compiler, so 5 would fail now and then. A stored dictionary took 10 to 29 times, and keeps 60. |
| N1362's tests (4beba956) | **Weaker, and left so.** Another table's export had to load as events, and must now be refused. A table's own export had to load with no manifest, and may now be refused. Every outcome is still exact, and none is a wrong row. The marked case is a new one, with no fix. |
| `Ledger` and `Overwrites.spares` (7fe0238b, 5368928b) | As strict. Older seeds announce nothing, so they spare no row. In the new ones a spared row must stay, and every other must go. **A gap:** the ledger takes the task's word for which commits are late, so it cannot see a late record that the task failed to name. `WatershedsTest` has such cases. |
| `Overwrites.count` | It counts a cut before the job's id too. That only shows what the seeds reach. |
| `Repeats` follows parts (eaaba2ea) | As strict. The ledger seals the oldest part, whichever the command names, so a wrong order would show. |
| `BrakeTest` (39446f4d) | Stricter. N543's mark excuses only the wait, and no longer a failure. The setup of the case of late slots moved unchanged. |
| `CatalogLinkTest` (6fd27722) | Stricter. It has both orders of the race, and the same 60 s. |
| `BackfillRerunsTest`, W90 and W91 in `ProvenanceTest`, `CsvTest`, `StrictWritesTest` | Stricter. Each keeps its old input, and adds others. |
| `NestedSqlTest` (38ce7898) | As strict. The JSON number 2026 is now a year, as the manual says. Two other numbers keep the old rule. |
| `LakeJobsTest.aSlowCleanUpSparesTheMarkersOfTheNextExport` | The same assertion. A cancellation now ends the export, in place of a refused manifest. That fault is no longer met with a slow clean-up. |
| `RegistrySweepTest` (3df99175) | As strict. The same 15 trials, and others through Kafka. |
| `LaggingTest`'s two cases of a reset (d0f929ed) | **Deleted with their fix, and left so.** That fix [marked answers needlessly](bugs/N1803-new-stream-starts-level.md). The late mark after a reset is listed under N1560, but has no marked test. |
| N1480's case in `MergesTest` (83ca988a) | Stricter. A merge must still be suspect, and its heir must now hold back only those segments. Other cases keep the 3 s for a merge. |
| `SetAsideTest` (b7a37537), `SealSchedulerTest` (252237c6) | Both changed within the work that added them. The first reads 50 rows for 100, and its count is still exact. The second sees every suspect of 10 s, and not only the first. |
| `LateSlotsTest` (55ab9f8f) | It went with its fix, and came back unchanged with the next one. |
| `BrokenRulesTest` | As strict. Both patches are still conditions that never hold. |
| Marks taken off, in `ScatterTest`, `CollapseTest`, `BackfillRulesTest`, `InboxRulesTest` and `FullLoadTest` | Stricter, with the same assertions. `FullLoadTest` does not run in CI. |

### The excuse for unsealed rows

Only one seed in twenty is calm, so we forced calm weather on 530 seeds with resets or missing files.

| A mark is excused by rows set aside, or by | Outcome |
| --- | --- |
| An event of 2.5 s ago that was never sealed, as written | Too wide: in 14 seeds an event that a reset had skipped would have excused a mark, as it does from then on. Also too narrow: 3 seeds fail, and are among the next row's. |
| The same, unless a reset skipped it | 5 seeds fail. |
| Any unsealed copy of 2.5 s ago | 4 of those 5 fail. The others were not run. |

By their traces, three of the four have an append that has waited just over 2 s. The protocol marks those, so the check's 2.5 s is wrong, and **a shift of seeds can fail it.**
The fourth is marked 0.4 s after a lost file's appends were taken back, and we did not find why.

## From 0.4.0 to 2b6947e8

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
| `TransformTest` (4d99e4c8, 80ac0d59) | **Weaker in what must load, and left so.** A file that mixes events and stored rows, and a query's export of only some columns, had to load and are now refused. The second had lost its case, which is back and was run. A marked JSON row without `__derived` was refused, and must now load with exact values. The four marked cases pass in `ProvenanceTest`, two of them by a refusal unless the request says what its rows are. |
| `LostMarkTest` (f004413a) | As strict. It loses five marks that every replica knew, and any later ones, so sometimes more than five. The old five could include marks that a replica never knew. |
| `FollowingStore`, `RejectedRecordsTest`, `BrakeTest` | As strict. No assertion was changed or removed. |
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
