# An audit that shares nothing with the product

The bench and the chaos runs were written with the source at hand, so they can share its mistakes. Earlier
outside checkers were not kept. [The audit](../docs/operations/audit.md) was written from the manual alone.

## Checking half a million answers exactly

| Option | Verdict |
| --- | --- |
| Scan an advertiser's events for each answer | About 3 × 10^11 row visits at full load, by arithmetic. Not built. |
| Sorted keys and running sums for each advertiser | Chosen. 369,135 answers over 74 million events took 15 s on 32 cores. |

A live answer has no single right value. So the record keeps bounds on each lane, each owed to one promise, and a failure names
its bound. Acknowledgements, locks and a census ten times a second say what given commits held, which makes
`live: false` answers nearly exact. A backfill changes only `gen`, whose sum is exact however many live rows an answer has.

## Partitions

Nodes under `up` share one address. A namespace for each node would need TLS and `bin/varve node`, and so other JVM options
than a user gets. Instead the whole run has one namespace, and routing rules cut ports. The price is that a victim's new
connections work until they are seen.

## What it found

- A batch sent once was answered `"duplicate": true`, after the router's own second try. The manual now says so.
- The leader's death marked answers partial when a store had its last commit and the router did not. Routers now prefer the other
  copy. If both copies have that commit it still happens, as in 2 of 4 leader faults with 1 s elections on two cores.
- A router that was still starting blamed missing writers for its 503.
- `fastPaths: false` also gives up the key lookup, which the manual did not say.

## The audit's own mistakes

- 3% of queries had `fastPaths: false`. Those full scans overloaded a small cluster, so only the final totals use it now.
- A rule on a local port alone also cut other nodes, since Linux shares local ports among connections. That looked like a cut
  router making the other router's answers partial.
- Deleting a routing rule by its ports can delete a narrower rule. They are now deleted by rank.
- A late lane moved the expected sum of a wider group, and was reported as a wrong sum. Bounds are now tried in order.
- Two cores carry about 4% of the load. Even there, cold starts and elections break the checks on marks and delays.

### Giving up on a job

The audit stopped following a job after 120 s, and then did not know of its commit. We suspected that this explained 4,820 breaches of `OLD_OR_NEW` in a run whose logs were lost.
So we ran `--seed 1 --scale 0.02` with five store episodes, and stopped both workers for 140 s from outside.

| Audit | `OLD_OR_NEW` | `REPLACES_SUCCEED` |
| --- | --- | --- |
| At `49de1e4` | 1,909 breaches in 8,818 answers, starting after the workers resumed. The first ones show one job's number in that job's hours. | Broken, for two jobs and a replace from outside |
| Following to the end | None | Broken, for two jobs that took over 120 s |

That shows the mechanism, though not that it was the cause in the lost run. It also gave up on the parts of a replace, and then blamed the 409 of their commit on Varve.
One loop now follows every job and write until it ends, or until two minutes after the load. Passing 120 s is a breach, as before. It is now one for undos and writes too.

### A client that could not recover

In the first wide run at full load, one router's answers took 2 to 7 s for six minutes after the storm, and the other's 15 ms. Four episodes missed `RECOVERS`. But that router's own log had
almost no slow queries, and its answers arrived in bursts, up to a second apart.

We sent `SELECT 1` 750 times a second with the JDK's `HttpClient`, and stopped the router for 12 s. Half a minute later the median was still 5 to 9 s, and 84% of the client's samples were in
`ConnectionPool.ExpiryList.remove`, which walks a linked list of idle connections. The stall had opened 9,000, and the slowness kept them in use. With
`jdk.httpclient.connectionPoolSize=256` the median was 1 ms 7 s after the stall. That bounds idle connections only, so the load is still an open loop.
It may also be why a router that was cut off for 6 s took over 30 s to recover in earlier runs.

## Widening it

The second release added split keys, admission, layouts, edits, undo and snapshots, and had to bear slow storage.

| Choice | Why |
| --- | --- |
| A second run, `--wide`, and the first left as it was | Its results stay comparable with the release's, and no fault test's workload changes. SeaweedFS also frees deleted objects late, so one long run on it would need too much disk (reasoned, not tried). |
| SeaweedFS behind a TCP relay, not the bench's S3 stand-in | A stand-in written beside the client may share its reading of the protocol. The relay knows a node by the name in its `User-Agent`. |
| A small third table for `DELETE` | The checker of the large tables rests on prefixes, in which no row ever goes. The ledger is modelled row by row. Its `UPDATE` adds to a column, so running one twice would show. |
| One prefix for all hours | A group's count allows a range of its lane's prefixes. The ranges must meet. The old check passed a record in which one hour lagged. |
| A fourth table with one client, the archive | Retention and drops take a whole table away, which every concurrent reader would have to be excused for. One client that does a thing at a time knows each answer exactly. |

- The audit resent a batch of any age and expected a duplicate. The API now promises that only for batch 0 and the latest 100, so
  139 right answers were reported. It now tries both ends of that window, and an old number with other rows.
- A key with 46% of all rows stayed on two of eight stores for 85 s, until a ninth joined. The leader does not move shards for balance while a replace
  runs, and the audit's hardly pause. A wide run now starts them after the split. Even then moving whole slots was enough, since
  a slot also weighs by its bytes and scans. So the key now has two thirds of all rows.
- The first wide run shared 24 cores with a load average of 180. Writers lost their leases, and answers were partial for 45 s with no fault made. No row was wrong.

Reading the manual again for the second release's promises showed these gaps, now closed: undoing a retention step or a drop, a snapshot through a drop, a tenant on a snapshot, and `exportedAt`.
Two checks could pass untested. A flood of which nothing was refused passed `FLOODS_GO_FIRST`, and a layout that was built but never read counted as met.

## The fault tests that changed with the product

Each change since ce3d4bf was read against the API and the design, by a tester who made none of them.

| Test | Verdict |
| --- | --- |
| `QueryRacesTest.r19` | Weakened. It had dropped both marks, though slow storage excuses only `stale`. With `partial` forbidden again, 4 of 20 seeds failed. The store was fixed and the assertion restored. |
| `ScatterTest`, past a store's bounds | Weakened. It no longer showed that answers become whole again. Restored, and added to the test that loses both copies. |
| `r24`, `r25`, and losing both copies | Sound. No query polls a writer now, so a slot that no store follows has only committed rows, and says so. |
| `Floors` (chaos seed 203) | Sound. The cause was reproduced on the release. The new floor is tighter, except where the old one asked for rows of later commits. |
| The mutant of rule 8 | Sound. Another promise catches it, and four mutants still show that a double count is noticed. |
| `StorageFaultsTest`, `SlotMovesTest`, `r23` | Sound. The same assertions, on a longer file and a new accessor. |

The simulation draws more random numbers than it did, so a seed no longer replays the release's schedule.

## Runs

At full load, with seed 1, on a virtual machine with 32 cores:

| Commit | Episodes | Answers | Result |
| --- | --- | --- | --- |
| `46f6d8f`, the first release | 31 | 560,845 | Every check held. 2,289 queries failed in the storm, and 8,146 when a router was cut off, which took 38 s to recover from. |
| `9c34957` | 27 | 837,961 | Failed `RECOVERS`, `CLEAN_COLD_START`, `SERVED_WITHOUT_QUORUM` and `COVERAGE`. No row was wrong. |
| `f7ab70e` | 31 | 613,426 | Failed `LIVE_IN_1_S` and `RETRIES_AND_CONFLICTS`. 2,644 queries failed in the storm, and 6,995 when a router was cut off for 6 s, an episode of 33 s. |

At `9c34957`:

- One flipped bit made a replica's copy of the cluster's id another valid id, and the replica never started again. Fixed in `24a2411`.
- 86 queries got 429 in the 3 s after quorum returned, nearly all on the largest key or all keys. `f7ab70e` was made for that, and the check then held.
- 77 queries got 429, and 30 were partial, 3 to 5 s into the cold start. That held in the next run with no fix meant for it, so expect it again.

Still open at `f7ab70e`:

- 47 answers of one router, at one commit and within 0.2 s, in the storm, lacked rows that the stream had called read over a second earlier. They were
  neither partial nor stale. The cause is not known. Four such answers were also seen on starved machines.
- Three parts were answered `"duplicate": true` on their first sending, just as the leader was cut off. The router probably tried again by itself. The manual
  allows that for batches, and not for parts. The check was left as it is.

`--wide` has not run at full load.

| Where | Scale | Result |
| --- | --- | --- |
| Three runs on 24 cores shared with other work | 0.1 to 0.12 | About 140,000 answers, with no wrong row. Each failed `CLEAN_COLD_START`. Two had 79 and 317 stale answers during the first queries on a named snapshot, whose fetches may hold up new commits (not shown; `4c95a6e` bounded them, and a full-load run of `49de1e4` had none). One had three 504s in the flood, and a few partial answers there and after the storage outage. |
| Three finished runs, each on 8 cores, at load averages of 40 to 90 | 0.1 to 0.2 | All failed many checks on marks, refusals and delays. One broke `RETRIES_AND_CONFLICTS` once, and one broke `OLD_OR_NEW` 4,820 times. The logs of those two were lost, by our mistake. |

The run that broke `OLD_OR_NEW` also had a job that did not succeed in time. After 120 s the audit stops waiting and does not record the job, so
its later commit would look like this. That is likely, and not shown. The audit should keep following such a job.

The runs on 8 cores were also of mixed code. Their jars had been replaced beside class caches of an earlier build, and the JVM used the old classes
without a word. We knew because replicas wrote the old form of a file that the new jar writes differently. A checkout has a folder for each build, and is safe.

### The first wide run at full load

At `49de1e4`, on 28 cores of the 32. It checked 822,051 answers, and none lost, doubled or mixed a row. Edits, undos, snapshots and the tenant held. The machine was saturated, at a load average of up to 250,
and the run had time for 9 of its 16 episodes.

| Broken | What the record shows |
| --- | --- |
| `LIVE_IN_1_S`, 28 | 11 in half a second while shards moved to a new store, with no node down. 17 in 0.3 s, 1.4 s into the storm. Both routers each time. |
| `CLEAN_COLD_START`, 19,946, and `KEEPS_UP`, 2,373 | Seven writers lost their sessions for want of CPU. 3,644 queries failed, and 15,874 were partial. |
| `NO_FAILED_QUERY`, 2,965 | Refusals for two minutes, mostly on the hot key of the table without projections. Stores took 12 cores, a third of that to derive layouts. Afterwards the median was 14 ms. |
| `PARTIAL_ONLY_FOR_WRITERS`, 3,171 | 2,838 of them while a store joined |
| `REFUSED_NOT_TIMED_OUT`, 9; `SERVED_WITHOUT_STORAGE`, 37; `RETRIES_AND_CONFLICTS`, 1 | Queries of the flood that were admitted and starved; refusals on the hot key after the outage; a new batch called a duplicate |
| `RECOVERS`, 5; `COMMITS_RESUME`, 2 | All but one were [the audit's own client](#a-client-that-could-not-recover). |

### The second

At `9c0d7b24`, again on 28 cores, cut to 11 episodes by `--seconds 290`. It checked 467,671 answers, and none was wrong. `LIVE_IN_1_S`, `RECOVERS`, `COMMITS_RESUME` and the stricter check of duplicates now held,
and so did the archive's checks.

| Broken | What the record shows |
| --- | --- |
| `CLEAN_COLD_START`, 23,628; `KEEPS_UP`, 9,418; `NO_FAILED_QUERY`, 2,466 | The cold start was worse. For 20 s the median query took over 2 s, and eight writers and a router lost their sessions. The last failure came after 58 s. |
| `PARTIAL_ONLY_FOR_WRITERS`, 20,672 | 15,417 were the rest of the cold start, 4,545 came as the storage outage ended, and 603 as a store joined. |
| `REFUSED_NOT_TIMED_OUT`, 46; `SERVED_WITHOUT_STORAGE`, 5 | Timeouts on all keys in the flood, and refusals after the outage |

### The last runs, on a host that had slowed

The standard run at `d80c22a5` had all 32 cores, and time for 20 of its 31 episodes. It checked 809,457 answers. None was wrong, and the two checks that `f7ab70e` had failed both held.
But it broke `CLEAN_COLD_START` 15,211 times, `NO_FAILED_QUERY` 17,165, `SERVED_WITHOUT_QUORUM` 21,526, `PARTIAL_ONLY_FOR_WRITERS` 7,482 and `KEEPS_UP` 304. Nearly all failed queries were refused.

The host was now withholding up to 19% of the CPU under load. To tell that from a regression, we ran the older product again straight afterwards, with one episode:

| Commit and time | Cold start: failed, p99 | `kill router`: failed, p99 |
| --- | --- | --- |
| `f7ab70e`, two hours earlier | 0, 123 ms | 299, 23 ms |
| `49de1e4`, nearly the same product, now | 1,763, 5.3 s | 2,876, 5.2 s |
| `d80c22a5`, now | 9,344, 9.1 s | 3,435, 6.0 s |

So the host explains most of it. With one run of each, a worse cold start is not ruled out, and the wide runs point the same way. **Both audits need repeating on an idle host.**
Whatever the cause, a cluster that is short of CPU keeps its rows right, but makes queries wait for seconds before it refuses them.

We stopped the wide run in its start-up to make room for that comparison, and then ran it with `--seconds 170`, which left time for two episodes. Of 270,230 answers none had a wrong row. It broke the same checks, but for the one
without quorum, and also `STALE_ONLY_WHEN_CUT_OFF` (1,173) and `RECOVERS` (once). **It broke `VISIBLE_IN_5_S`,** 43 times: 11 to 13 s into the cold start, a router that had lost its session with no fault made still served
one old commit. All 43 were marked stale. The manual excuses a router that is too starved to follow the leader, and the audit does not. The host withheld up to 12% of the CPU in this run.

### With the gate and the brake

At `63e0b3f4`, on an idle machine and under the `packed` profile, `audit/run --seed 1` **passed**: 42 faults in all 31 episodes, 509,681 answers, and 135 replaces, of which two jobs restarted. That includes the new check that a job's cut
stays. The cold start failed and marked nothing, at a p99 of 112 ms. The only failed queries were in episodes that killed, wiped or cut off a router. A paused or cut writer still gave a p99 of 629 and 900 ms.
It is one run, and no other seed was tried.

A wide run of the same commit played all 16 episodes, and the cluster was healthy within 15 s of each. I stopped it three minutes after its final blackout, before it had checked anything, so **it has no verdict.**

### With a unique table and gradual backlogs

At `a11e1db2`, `audit/run --seed 1` **failed** on an idle machine. Nothing was lost, doubled or mixed in 578,685 answers. But 5,690 queries got 429, nearly all within six seconds late in the quorum-loss episode, where an earlier run had 380.
Another 129 were refused half a minute later. The run ended early, because the `regroup` episode assumed that every stream has the same name.

Two stores had each skipped a warm-up, one of them in that episode, apparently since connections held the second port of all 20 pairs that they tried. I took that for the cause, and made them test both ports.
**That guess was wrong, or not enough:** at `48608918` every warm-up finished, and the episode still had 4,189 refusals. A build ran beside that second run.
So [gradual backlogs](gradual-backlogs.md) have not cured K14. Whether they, the new cache or the unique table's extra load made it worse is not known.

### After the fixes to 0.4.0

At `2b6947e8`, `audit/run --seed 1` **passed**, with 47 faults in 33 episodes. `--wide` **failed**: `CLEAN_COLD_START` 308 times, `NO_FAILED_QUERY` 68 times and `SERVED_WITHOUT_STORAGE` 14 times. No unmarked answer lacked a row.
Other work shared the machine in both runs, and more of it in the later ones.

Later runs of single episodes all failed. The wide cold start failed on `2b6947e8` too, but only the newer code broke `NO_FAILED_QUERY` and `PARTIAL_ONLY_FOR_WRITERS` there, so a regression is not ruled out.
`--zones` broke `HEDGED_READS` on three queries, and `ROLLS_ARE_SMOOTH`.

### A writer without storage, at 0.5.0

At `72c6eb43`, one wide run broke eight checks. The cluster was still unwell 60 s after its first episode, in which a writer lost its storage, and 16,546 answers broke `KEEPS_UP`. Only its summary was kept.

**The writer is probably not the cause.** `KEEPS_UP` is not checked during that episode or the wait after it, and `CLEAN_COLD_START` had broken 8,336 times before any fault. That is from reading the audit.

We played that episode and `storage-slow` at `--scale 0.05`, on 4 cores of a busy machine, after [the new comparison](storage-trouble.md#slow-for-all-and-cut-off-for-one). The writer gave way, and the cluster was healthy 1.8 s after the repair.
Neither episode failed a query. `KEEPS_UP` still broke 176 times, all between 9 and 21 s into the cold start, and each such answer gave an age over 5 s or none. The cold start also refused 140 queries.

**So the lasting illness was not reproduced, and the cold start is not cured.** The old comparison could keep a cut-off writer at work if commits took over 2.5 s, which might explain the two slow pushes in `COMMITS_RESUME`. That is a guess, since the old code was not run at this size.
