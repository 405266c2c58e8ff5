# Rollups that outlive their rows

## The problem

A user who wanted thirteen months of charts had to keep 400 days of rows, which is 191 TB at the main workload's rate. The way round was a daily table that a
cron job filled. It took 5 MB against 441 MB in a trial, but it missed late rows and put a `UNION` in every chart.

## Options

None but the last was built, so the reasons are arguments and not measurements.

| Option | Why not |
| --- | --- |
| A hidden second table, filled by a job | It needs a rewrite of each query, a second definition to keep in step with renames, and a commit over two tables. |
| Segments without their raw columns | Every reader of a segment would have to know of it, and a year would still be 8,760 hours of files for each key. |
| Archives in a list of their own | No rule for rollups could touch one by mistake. But stores, routers, the feed and the file rules would each need a second path. |
| **A day's stored rollup with one more field** | Chosen. Stores already read it, and files are already counted. |

## What the design rests on

- **An archive covers no entry.** Its cut in every bucket is 0. So each entry of its day is read beside it, whatever its commit, and no argument about merges, compactions or backdated rows is needed.
- **The unit is a day.** An hour makes a year of 8,760 files. A month would keep rows for up to 32 days too long. Months are still built over archives, as ordinary rollups that may be lost.
- **The catalog waits, and the worker follows.** Retention drops a day only when its rollup has every row and every wanted layer. A dead worker costs space, never rows.
- **One check, at the reader.** After choosing its rollups, a store requires that they cover each archive in the window. That is one place for tenants, views, joins, snapshots and `fastPaths`. Jobs have the same in `JobSource.committedIn`.
- **Late rows use the usual rebuild,** which already takes the earlier rollup as a source. Its commit drops the entries that it took in. That ends the undo of the first step, which would lose them.
- **A definition cannot lose an archive by omission.** Each layer must belong to a projection with a retention. The only ways to end one are to shorten that, or to name its day.

## Traps

- A store prefers segments that are loaded to a rollup that it must fetch. All segments of an empty day are loaded, so it would have answered with nothing.
- Routers share an answer between windows that end after the newest row. An archived hour has no file that tells that time.
- A day's layers shared objects. Dropping the other layers would have left their values, and even copies of the rows, in storage for a year. Builds now pack by retention, and the catalog requires it.
- A day's rollup had an hourly projection only by day, since hours had their own. A layer that shrank too little was left out. Neither holds for a lasting one.
- A drop ended all rollups, so its undo would have brought back a table without its past.
- **Wrong guess:** that an erasure could be refused by its lock's interval, as other corrections are. A final erasure locks the whole table, so that forbade every erasure in such a table. Its filter now decides.
- A unique table that gets a longer retention would take repeats of archived rows. Its definition now carries `archivedBefore`, which every writer's time window honours.
  Rows that were on their way are refused at their commit. Waiting for streams' allocations was tried first, and left a gap between reading and allocating. A task would repeat a refused commit for ever, so the next tick replaces it.

## Figures

One run on 8 shared cores, with two stores of the `small` profile: 4.38 million rows over 365 days, of 999 advertisers with skewed traffic, and an hourly projection by advertiser.
A client asked for one advertiser's year by day, 200 at a time, one after another, and checked every answer. Each cell has three such rounds. Everything was cached.

| | Median, ms | p99, ms | Stored, without months |
| --- | --- | --- | --- |
| Rows and rollups | 5.5, 5.0, 3.1 | 15.9, 15.2, 5.2 | 59.5 MB of rows |
| During the 6 s in which 335 days were archived | 5.1, 5.2, 4.0 | 14.5, 9.4, 6.0 | |
| Just afterwards | 4.8, 4.1, 3.5 | 9.4, 6.2, 5.4 | 5.8 MB of rows, and 15.7 MB of archives |
| 45 s later, when months were due | 4.8, 4.3, 4.4 | 10.4, 8.9, 8.1 | |

Months gained nothing here. They are for a cold store, where `ArchivesTest` reads fewer than 110 objects for the year, in place of one for each day. An archive's size follows its groups, so the saving grows with the rows in each.

## Checks

The whole-cluster simulation has no retention, and its ledger counts rows by id, which an archive lacks. So `ArchivesTest` is a seeded model of its own, with the real catalog, workers and stores in virtual time.
It mixes late rows, deletes, compactions, changed retentions, undos, drops, renames and lost workers, deletes each condemned file at once, and compares every answer with a scan of all acknowledged rows.
Of nine rules that were patched out by hand, the seeds missed that a day must wait for rows beside its rollup, so that has a test of its own.
It has no network faults. `YearOfRollupsTest` does the same as a user, with a real backup and restore.

## Left open

- A query cannot take a measure and a sketch from archives at once. See [the trial](trying-archives-and-the-standby.md).
- An erasure whose filter uses only an archive's dimensions could rewrite it. Today it is refused, and the day can only be given up whole.
- A month repeats its days' layers, apart from those finer than 15 minutes, so it doubles their space.
