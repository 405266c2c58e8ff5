# A standby that a paused follower cannot harm

## The problem

A model that tried 0.5.0 as a new user found no way to keep a second region. `restore --to` took 12 s for 514 MB, and a second run said `already holds a cluster`, so each refresh was a full copy.
A plain copy of the bucket is no whole commit at any known instant, and carries no deletions.

The hard part is the promotion. S3 cannot make a put or a delete of one key depend on another, so a follower that is paused just before a request will send it after the promotion, whatever it checked.

## Options

Only the last was built. The others fell to a counterexample on paper, so they have no numbers.

| Option | Why not |
| --- | --- |
| A lease that `promote` waits out | A pause outlasts any lease, and each promotion would wait. |
| Copy the witness's marks and the log, as they come | The copy is then a plain copy with the original's id and addresses, and a late put of a mark lands in the promoted chain. |
| A numbered chain of states, made with `putIfAbsent`, whose last link is the promotion | Old links must be deleted, and a paused follower fills such a hole and believes that it has published. The witness needs time limits for just this. |
| Hold the original's files while copying, as `restore --to` does | The follower must then write to the original, and a stuck one holds up its erasures. |
| Delete whatever the new commit does not need | Going back to a backup needs such files again, and a late delete then takes them. |
| **Make each late request harmless** | Chosen |

The follower stores its state and then looks for the fence. `promote` puts the fence and then lists the states. One of them sees the other, so no compare-and-set is needed, and several followers may run.
The follower deletes only what the catalog calls dead, which is for good. [The protocol](../docs/protocol.md#a-standby) has the argument.

Without a hold, a slow round finds files gone. It keeps what it has copied, so each round is shorter than the last if the link outruns the writes, and one that ends within the 60 s of grace succeeds.

`restore --to` now copies through the same `CopiedFiles`. It no longer lists the source to copy, and mends a bad copy by a put where it deleted first: a late delete of that kind would have been harmful.

## The model

`StandbyModelTest` runs followers beside `StorageLife`'s real catalog, backups, erasures and restores. It kills or pauses them before a random write, and checks the standby after every write.
Four rules were broken by hand:

| Broken | Found |
| --- | --- |
| The fence is read only as a round begins | Seed 1 |
| The state is stored before its files | Seed 0 |
| Nothing is deleted | Seed 0 |
| All that is not needed is deleted | **Not at first.** Random steps never went back to a backup under a paused delete. With a step that does, seed 14. |

With `-Dvarve.seeds=30`, one seed failed in `StorageLife.goBack`, without a standby: a restore that was paused before its hold refused with `WouldLose`. We took that for a gap in the model, and it was [N3100](bugs/N3100-an-ended-backup-passes-for-damaged.md).

## Figures

`bin/varve bench standby`, on 8 cores of a busy machine, with both SeaweedFS servers, Kafka and the load on those cores. Each row is one run, and lists each failover. Times count from the kill.
All but the first had `--history-hours 72 --history-rows 50000 --duration 30`, three replicas and two stores.

| Events a second, writers | Worst lag, s | `promote` done, s | Answering, s | Totals |
| --- | --- | --- | --- | --- |
| 5,000, 2, `--every 1`, no warm-up | 1.8, 2.0 | 4.8, 5.0 | 13.8, 14.0 | Exact |
| 100,000, 4 | 6.7, 7.3, 8.2 | 5.8, 6.1, 6.9 | 43, 37, 46 | Exact |
| 300,000, 6 | 7.6, 9.2 | 5.6, 6.2 | **122, 140** | Not checked: the run was stopped by mistake |
| 300,000, 6, no warm-up | 8.1, 7.3 | 6.5, 6.4 | 37, 42 | Not checked: the drill timed out as it cleared the second site away |
| The same, watched for 10 s | 7.8 | 5.7 | 31 | Exact |

The lag's floor is the 5 s between rounds. The follower took 0.5 to 0.8 cores in its first minute, compiling included.

**The miss at 300,000 is the stores' warm-up.** With more writers than half the cores, `up` gives them 90 s, and one logged `Warmed up on 3481 made-up queries in 93439 ms`. The streams had caught up by then.
Without the warm-up, answers were marked lagging until 103, 113 and 71 s after the kill.

That time-out was a wait for a SeaweedFS that was dead already, through `onExit` on a virtual thread. Its cause was not found.

The first drill killed at a time drawn from the seconds after a replace's start. None of its five promoted states, the first two rows, had a running job. It now kills by turns while the original runs one, and once the standby has copied one.

### Under the standard load

`bin/varve bench standby --duration 45`, on 32 cores that ran nothing else, with 48 writers and the default warm-up.

| Run | Worst lag, s | `promote` done, s | Answering, s | Current, s | Totals |
| --- | --- | --- | --- | --- | --- |
| `3161de8b`, `--kills 1` | 9.4 | 5.5 | 44.0 | 50.4 | Exact |
| `2a76fa5b`, the first of three kills | 9.4 | 5.8 | 43.7 | 48.6 | No verdict |
| The second | 12.7 | 5.6 | 43.0 | 52.2 | No verdict |
| The third | | | | | No verdict |

The third failover had not reported when our limit of 800 s ended the run. It had had 168 s since its first copy, where the others took 114 to 122. We kept no logs, so we ran it again, and watched the disk.

| Run | Worst lag, s | `promote` done, s | Answering, s | Current, s | Totals |
| --- | --- | --- | --- | --- | --- |
| `c756ea27`, `--kills 3 --seed 561`, the first | 8.5 | 5.8 | 44.7 | 52.7 | No verdict |
| The second | 15.6 | 5.5 | 44.8 | 56.8 | No verdict |
| The third | | | | | The disk was full from 700 s. |
| `102536b3`, `--kills 2 --seed 563` | | | | | The disk was full from 520 s, in the second failover. |
| `c756ea27`, `--kills 1 --seed 562` | 9.1 | 5.5 | 42.7 | 52.2 | Exact |
| `d312d5f7`, `--kills 1 --seed 564` | 12.7 | 5.8 | 41.4 | 54.1 | Exact |
| `d312d5f7`, `--kills 1 --seed 565` | 11.9 | 6.5 | 48.7 | 57.4 | Exact. Our limit ended the run 6 s later, as it cleared its files away. |

**The third failover was overdue again, because the drill had filled the machine's 79 GB.** Both sites and Kafka share that disk, and the old site is cleared away only after the failover.
At `102536b3`, SeaweedFS then refused puts, and `up` said so until it gave up after 120 s. So no run with several kills has a verdict under this load. Those need a larger disk.

At `102536b3` and `d312d5f7`, the free room fell by 11 to 16 GB within 20 s of each new cluster's start. At `c756ea27` it fell by 2 to 6 GB. We did not find what wrote the difference.

## Not done

- Each round reads the last backup, replays the log since, and stores the whole catalog twice. That was not measured on a month's 900,000 segments. Replaying onto the last state, and storing entries between whole states, would be next.
- Failing back copies everything again, although the old storage has most of the files.
- Streams cannot move to a mirror of Kafka with other offsets.
- The drill checks the final totals, but not the answers on the way.
