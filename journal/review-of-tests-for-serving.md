# Review of the tests that changed with admission, warm-up and backlogs

A model that wrote none of them reviewed every change to an existing test since 3487abb5, by reading. It ran nothing and changed no test.
It asked whether each check is as strict as before, and whether a fault test's limit, timing, workload or seed changed. No existing seed changed.

## Weaker

| Test | What was lost | How to restore it |
| --- | --- | --- |
| `CreditTest`'s rig, which was `FlowWindowsTest`'s | The old rig ran every rule of refusal. Three now lie in `StoreLink`: the rig passes `lasting` as false, sets `prompt` itself, and never applies `IN_A_FULL_ROUTER`. So "nothing is refused" is checked against fewer rules than a router applies. | Drive `StoreLink`, or move these rules into a class that both use. |
| `aQueueInTheRoutersOwnSocketsBrakesTheFloodAlone`, dropped | A router's own backlog cuts a flood to under 200 legs and admits its neighbour. The mechanism remains, at 256 legs, without a direct test. | Port it, with `IoTurn.backlogged()` true. |
| `anotherTableIsNotRefusedForTheDelayThatAFloodCauses` (K18) | The backlog is gone from it, and the neighbour's whole trip counts as the router's lag. Its credit never binds, so its check cannot fail. The limit of 1,500 leaves out held legs. | Run it with the backlog, and limit `outstanding`. |
| `aClientWithFewConnectionsGetsAllThatTheStoreCanAnswer` | It no longer expects refusals. The limit of 250 leaves out held legs, so nothing bounds the wait. `LASTING` replaces the rule, for 512 legs or more, without a direct test. | Add a case above 512 legs that expects refusals, and bound the delays. |
| `callsThatTimeOutShortenTheQueueAtAnyRate`, dropped | Calls that time out start refusals. Now they only end their legs. | Bound the queue at a store whose calls time out. That may need a change of the product. |
| `aFewPromptAnswersFromAColdStoreDoNotMakeAFlowAFlood` and `butNotWhileTheStoreIsStillWarmingUp`, dropped | Nothing is refused at these two kinds of cold store. `BrakeTest.storesThatAreAllColdTimeNothingOut` covers a part. | Port the first. The second needs the grace for cold stores, which was deleted. |
| `aNegativeTimeOfRunningFailsNoLeg` | No leg stays in flight. An exception would still fail it. | Drain the legs, and assert `isIdle`. |
| `BrakeTest.aRestartedStoreGetsLittleUntilItIsWarm` | Its limits stand, but its setup changed: the store now warms up, as it does by default. One that returns cold was protected by the slow start, and is now neither protected nor tested. | Add the old setup as a second case, as a known bug if it fails. |
| `StoredRollupsTest.aQueryThatStaysInUseGetsAStoredProjection` | It asks 120 times a minute, up from 10, and forbids a rollup through minute 1, down from 8. Light, steady use is no longer shown to get one. | Add a case at 10 a minute that runs until the queries have paid. |
| `Correction`, in the simulation | Ordinary corrections always set `usesTombstones`, which a router does only from version 6 on. So `UNFINALIZED` seeds no longer send what a real router would. | Set the flag only once version 6 is finalized. |

## Changed for a sound reason

| Test | Verdict |
| --- | --- |
| `Ledger.allCommitted`, `Repeats` | The old check was wrong to wait for a failed load, which was never acknowledged. `checkJobs` now fails on any such load, except in a storm after ten attempts. Other jobs already had that excuse. The failing seed is kept. |
| `Producer` | Only a duplicate may call rows filtered, and no more than the ledger saw erased from that batch. The sum must be exact, and `confirms` still applies. |
| `Users` | This is a change of timing after seed 1166 failed. In calm weather the user now changes the table once the flush ends, as a router does, and never later than before. The limit on lateness, other weathers and the seed stay. |
| `LogChecks.checkCover` | It is finer, by bucket and slot. It skips only declared holes, and two new mutants cover kept rows. |
| `FollowersTest` | Three checks of a backlog's pace went with the ramp. Arrivals are still checked, now under both needs, and new cases check what holds a backlog. |
| `HandOverRulesTest` | Tasks now report that they are level, which the new rule needs. One setup waits a second more for that. No assertion was loosened. |
| `BenchTest.aBatchStoredTwiceFailsTheRun` | It doubles the first batch that it can, in place of number 3, and asserts that it did. The other assertions stay. |
| `RunQueueTest` | One assertion went with `full()`. Those on waking threads stay. |
| `DialectTest` | `INSERT` exists now, so the query planner refuses it under another code. |
| `SeaweedFs` | The server takes one write before tests begin. This takes its slow first writes out of the tests, and changes no assertion. |

## As strict, or stricter

- The other cases of `CreditTest` keep their rates, times, seed and limits, subject to the first row above. Their delays include the time held. `aDelayThatIsNoQueue...` lost only its check that the deleted brake was on.
- `BrakeTest` (N543), `CollapseTest` (N763), `SlipsInSubqueriesTest`, `UnmatchedBranchTest` and `TombstonesTest` lost marks of known bugs, and keep those cases.
- The adapted mutant in `BrokenRulesTest` still ignores the stores' partial marks, and must break the same promise.
- `Model`'s old runs make the same draws. Replicas' snapshots are compared by bytes after a thaw, except for named snapshots, which only the new runs have and which are compared by value.
- `ScanGateTest`, `ScanGateRacesTest`, `FetchingScansTest`, `HedgedReadsTest` and `DamagedCopyTest` follow new signatures, with the same assertions. The races now draw one more number, for the files lacked.
- `TimekeeperTest` only gains a case, for the open bug N2560.
- The split of `FrozenClusterTest` keeps every line of its cases, and all five releases. `bin/freeze` and `.ci/times` name both halves.
- The remaining changes add checks or follow signatures. No existing file of `audit` changed.

## Restored

The last four rows of the first table are restored: `isIdle`, the light and steady query, the simulation's flag, and the store that returns cold.
That last case fails, with a p99 of 84 ms against its limit of 50, so deleting the slow start did cost something. That was [N2563](bugs/N2563-a-cold-store-gets-its-whole-share.md).

The six rows of `CreditTest` were restored later, by a model that had written none of them. The rig now drives `Credits`, which has every rule that a router applies. Three of the restored cases failed, and the product changed:

| Case | It found | Change |
| --- | --- | --- |
| A queue in the router's own sockets | 256 legs, against the old limit of 200 | A full router holds no legs for a store that is late. |
| Another table beside such a flood | 2,064 legs, against 1,500 | The same |
| Calls that time out | They started no refusals. This was changed before the case first ran. | A timeout makes its shape's queue stand. |

A client with 500 connections waits for 1.6 s at most, where the mean is 0.5 s, since a shape's credit follows its own answers. That case's new bound is the 2.5 s that any queue is waited out. A first guess of 1 s failed.
The neighbour of a flood is still refused if its 400 ms do not show as the router's own lag, because 200 legs then look like a queue at the store. The grace for cold stores stays deleted, and so does its case.
