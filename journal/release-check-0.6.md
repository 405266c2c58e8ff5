# The release check of 0.6.0

A model that wrote none of Varve listed the promises of the README and the manual, and checked them from outside. [The audit](../audit/README.md) covers the five
main promises, marks, ages, retries, undo and tenants. It sends no DDL, and knows nothing of dimension tables, archives, closed months, erasure, the standby or Postgres.
So those got clients of their own.

## The promises that the audit lacks

| Topic | Promise | Check |
| --- | --- | --- |
| Age | An answer has all that Kafka or Varve had acknowledged by its age. | For each partition and producer, against the acknowledgements' times. Also through a view, on unique and dimension tables, and over Postgres. |
| Marks | A live answer whose age is unknown or over 5 s is marked, and a partial one has no age. | The headers or warnings. An unmarked answer must also have every row of 5 s ago. |
| Refusals | `refuseMarked` gives no marked answer, and `maxAgeMillis` no older one. | Every such answer |
| The cut | A backfill replaces what was acknowledged before its request, and keeps what came after its first step. | Lake backfills and outside locks take turns on an hour that is being written. Their `positions` must lie between those two times. |
| | Its `positions` say which rows it replaced, and it shows whole or not at all. | Every answer has one backfill's row, and exactly the rows from its positions on. |
| DDL | A change takes effect once, and a view survives renames and follows a swap. | `INSERT`, renamed, added and dropped columns, swaps and `CREATE TABLE AS` are repeated with their ids. Each answer equals a model. |
| | A producer stays with the name in a swap. | The two tables together hold each of its rows once. |
| Dimension tables | The last row of a key wins, and a join doubles nothing. | Appends, `INSERT`, `MERGE` and `DELETE` against a model. A streamed table must be the result of a prefix of each partition. |
| Archives | A query that the projection can answer gives the same as before. Any other gets 409. | The retention shrinks by two days every few seconds. It is lengthened for late rows, which count at once. |
| A closed month | Corrections, locks and drops get 409 without `reopen`. Late rows are stored, and each reopening is listed. | Each is tried in turn, and the credit note is compared with a model. |
| Snapshots | One has all that was acknowledged before its request, and never changes. `completeThrough` passes only times that every partition has reached. | Snapshots of a streamed table, a third of them through a time to come |
| Erasure | Erased rows do not come back when they are sent again. | After each final `DELETE`, all erased rows are sent again. |
| Postgres | A transaction reads one commit, with the same live rows. | psycopg repeats queries in a transaction, in text and in binary. All checks above apply to its answers too. |
| The standby | It has all that was acknowledged by the time that `promote` reports. | Every question is asked of it: views, archives, snapshots and tombstones included. The month is still closed. |
| | Streams lose and double nothing, and producers can go on from the reported `seq`. | Exact totals, after the producers have sent again |
| Upgrades | 0.5.0 is upgraded node by node, and cannot be finalized while an old node runs. | Streams, pushes, replaces, corrections and snapshots go on under the same checks. |

A run has 12 nodes, with small heaps and the quick compiler. It sends up to 10,000 rows and about 100 queries a second, which is far below the audit's load.
Nodes of each role are killed, paused and wiped, in a drawn order. So are a quorum and whole roles, and Kafka is paused and the follower killed.
At the end all nodes are killed under load. The original is restarted and read, and then its standby is promoted and read. `verify` must pass on both.

To try the checker, nine answers of a record were spoiled in turn: a doubled row, a false age, a missing mark, a late cut, an old view, and a lost row in four models. It reported each.

## Runs

Runs marked *shared* had 8 cores that other work used too, at loads of 100 to 250 on the machine. Those at `6e131354` ran side by side on all 32.

| Run | Commit | Result |
| --- | --- | --- |
| These clients, 2 faults, shared | `c756ea27` | Passed, with 3,021 answers |
| With an upgrade from `72c6eb43` first, shared | `c756ea27` | Stopped before its start, to spare other work |
| The same, 12 restarts and 7 faults, shared | `c756ea27` | No wrong answer in 17,461. **Failed** by a [mistake of the check](#mistakes-of-the-check). |
| The same, shared | `20058e9b` | **Failed** at its first restart. The replicas, still of 0.5.0, kept losing elections, and the router was not ready in 120 s. No wrong answer in 271. |
| The same, 12 restarts and 11 faults | `6e131354` | Passed, with 21,511 answers. No answer was marked in the roll. The standby had 53 archives, and was 2 s behind. |
| These clients, 28 faults | `6e131354` | No wrong answer in 21,722, but it **failed**, and [found N3041](#a-job-that-never-was). Backfills stopped there, after 94 s. The DDL client met a limit after 236 s. |
| The 19 scripts for 0.5.0's open bugs, with and without their triggers, shared | `c756ea27` | All passed. |
| The same, shared | `20058e9b` | Two with triggers **failed** before their checks: one got `NO_QUORUM`, and in the other elections alone stopped the stream. All without passed. |
| The same | `6e131354` | All passed. |
| `audit/run`, beside other work at a load of 300 | `c756ea27` | Stopped, since the cluster recovered from none of its first three episodes in a minute |
| `audit/run --scale 0.03`, shared | `3e3514ad` | Every check of rows held. It **failed** on 137 stale answers in an election of 4 s, and had no time for 11 episodes. |
| The same with `--wide` | `3e3514ad` | Every check of rows held. It **failed** nine checks of delays, refusals, marks and coverage. |
| These clients, with 32 faults and a promotion | `a4462d65`, the last change of code | Passed, with 26,280 answers |
| The upgrade from `72c6eb43`, with 25 faults and restarts | `a4462d65` | Passed, with 25,140 answers |
| `audit/run` | `d312d5f7` | Every check of rows held. It **failed** `SERVED_WITHOUT_QUORUM`, by [N3040](#refusals-after-quorum-returns). |
| `audit/run --wide` | `d312d5f7` | Passed |
| `audit/run` | `ca76128b` | Passed |
| `audit/run --zones` | `ca76128b` | Every check held through the kill of a zone. It then **failed**, since the audit gave 6,000 routing rules to a command as one argument. They now go in a file. |
| The tests on the folders of all five releases, within `bin/test` | `f98baf9b` | Passed |
| `bin/varve demo` in a fresh clone | `6e131354` | Passed, with 570 answers. It does not say whether any was marked. |
| `bin/release`, and the laptop's `bench` from its archive in another folder | `6e131354` | Passed. Of 6,359 answers, none was wrong, refused or marked. |

[The manual](../docs/operations/audit.md#the-latest-runs) has any later audit.

### Refusals after quorum returns

All 4,538 refusals came 3 to 13 s after quorum had returned, while 48 writers read 40 s of backlog at full speed. Eight of them lost their leases then.
Slow queries had read only 100,000 to 400,000 rows, so tails were not the cause, as they [once were](gradual-backlogs.md). We inferred that cores ran out, and took no profile.
The ramp had prevented that, until [files replaced it](backlogs-as-files.md). With a backlog's work on threads that give way, the episode's p99 fell from 3,942 to 195 ms.
That is one run each, and the second was quicker in most other episodes too.

### A job that never was

A lake backfill got 503 while all writers were down. Its retry got 200 and the number of a job that did not exist, and nothing was replaced.
`JobRules.submit` remembered the `requestId`, and then returned the failed flush's refusal. Only a refusal that is thrown takes a command's changes back. Release 0.5.0 has the same lines.
It was fixed after these runs, in `b116b66c`. A retry asks for a new flush, so it does not meet the failed one again; that was read from the code.

## The scripts of earlier testers

Of the 187 scripts for earlier releases' bugs, 180 passed at `c756ea27`. They were not run without their triggers.

| Scripts | Why they fail |
| --- | --- |
| Three on JDBC | They show the faults of Avatica's driver, as expected. |
| `paused_restore_overwrites_beginning` | It waits for a step that restores no longer have, as expected. |
| `second_unnest_shows_other_tenants_values` | The changelog says: "A tenant now exports only under the directories of its `exportTo`". A copy that grants one passes. |
| `old_export_accepted_after_retention` | "A table's `PUT` gets 409 if it leaves out a `retention`". A copy that gives `null` passes. |
| `erasure_misses_snapshot_of_staged_rows` | "A final erasure stays `running` while an earlier named snapshot has its table", so the script waits for ever. A copy that deletes the snapshot finds the value in no object. |

## Mistakes of the check

- It first took a backfill's 409 for a breach, when both writers had been wiped. The manual promises that 409 for a stream that stays stalled, so the client now tries again after that one message.
- Its DDL client renamed a column 33 times, and the limit is 32. The manual lacked that limit, and now has it. The client stops renaming there.
- Audits on shared cores were meant to save time. They can show a wrong row, but say nothing of delays and marks: on 8 contended cores, the wide audit's replicas were in their seventh term before its load began.

## Not checked

These clients cut no links, roll back no disks, and use a directory for storage, with no credentials. They do not try sketches in archives, failing back, or going back to 0.5.0.
