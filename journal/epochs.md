# Stores whose work follows change

## Problem

The first release's store paid for what existed, not for what changed. For each of up to 200 commits a second it resolved every
entry of each changed hour, walked every origin in the tail to find the hidden ones, and rebuilt the mask of every block. A store
that was late did more: it gave up on a commit after 300 ms and left its files to scans, and a query for a commit that it lacked
built a whole replica and polled every writer. Every store read every pushed object whole.

We reproduced the collapse with `bin/varve bench --variant spread` (see [scattered pushes](scattered-pushes.md) for the figures).

## What was chosen

**Epochs are cut by the metadata leader's feed.** The first commit after 50 ms of silence ends one at once, and otherwise a timer does.

| Option | Verdict |
| --- | --- |
| Each store batches commits by its own clock | Reasoned: a query on several stores needs one commit that all have. |
| One merged delta for each epoch | Reasoned: replicas would cut at different commits, so after an election no follower could go on with deltas. |
| A reply's last commit is the epoch | Reasoned: a follower that misses one poll skips an epoch that the others publish. With 45 busy stores there is then seldom a common one. |
| The same deltas, and a list of the commits that end epochs | Built. A follower applies all, and tells its listeners of those. A backlog names only the last 16. |

A reply that stops at an epoch must not vouch for later commits, so its confirmation dates from the first commit that it leaves out.

**Differences, all the way down.** Buckets are compared entry by entry through their shared trees. An origin knows the blocks that hold
its rows, and a block keeps its mask until one of them changes. Only blocks with live rows are masked anew for each epoch.

**A late store skips.** Epochs load side by side, since each may wait for object storage. Once the oldest has taken a second, no more
begin. What came and went meanwhile is never loaded. To keep a common commit, stores skip to the same epochs: of the last 12, the one whose
commit has the highest hash. We first thought of bounding the *number* of epochs that load. By Little's law that only thins them out, and
lets the lag grow until the gaps are longer than a fresh entry's life, about 30 s.

**Pushed rows are pulled by name.** The plan was one stream from each writer process to each store, with pushes on it. That needs a standing
poll for every pair, rows held for commits that may never come, and a rule for when to drop them. Instead a store that hears of a pushed
pack asks its writer for its share. It needs no state, and a late store never asks for what has been merged. It costs one round trip
after the epoch. Polls are still one for each task: with one task a writer, as in every benchmark that we can run, a stream for
each process would be the same thing. It would pay with many tasks a process, and was not built.

A writer orders a chunk's rows by slot once, and encodes each store's part for that store. One encoding, cut into byte ranges, would have
to carry whole dictionaries: by estimate 7 kB of publishers beside the 1.2 kB of rows that one of 45 stores wants.

**No query polls a writer.** The price is that answers lack live rows, and are marked, while no running store follows a slot.
Four scripted races had required whole answers with both copies dead. They now require the committed rows and the mark.
The change also showed two races in planned moves, which ad hoc polls had hidden: a store that gave a slot up between a query's cut and
its scan was sent the table's view, and a store listed old commits whose images lacked its new slots.

With 8 stores, four tables and 30,000 events a second, on a busy shared machine, we paused all stores for 10 s. Queries that were sent 3 s after
they resumed had a p99 of 52 ms, and none was marked. No answer was wrong. The busiest store took in 1.10 times the mean of fresh bytes.

## When object storage is down

Publishing a commit without its files made up to 78% of queries fail. Waiting without limit would let one lost object, or a 20 GB download,
stop every table. A time limit cannot tell these apart, but reading one byte can. So an epoch waits, and after a second or a failure the
store probes. If storage answers, the files are left to scans. If not, the store says that it is stalled, and routers stay on the last
common commit and mark it stale without waiting. Stores keep that commit, and its files, for as long as a router names it.

A store that has moved on adds no live rows to the image that routers stay on. It still vouches for that image while no chunk has come since,
so slow storage alone marks an answer only stale. With rows arriving, those are really missing, and the answer is marked partial too.

`--variant s3` at 30,000 events and 300 queries a second, with two writers, on a busy shared machine, in one run: p99 was 7.8 ms at
Amazon's latency, 6.3 ms at 500 ms and 9.3 ms with storage down for 20 s. No query failed. No answer was stale either, so that outage
happened not to catch a commit in flight. `StorageOutageTest` arranges one.

## Answers that lacked live rows in one hour

Four of 352,989 answers had a partition's later rows in three hours and lacked earlier ones in a fourth. A chunk may fill an origin that
was allocated a moment ago. A store that has the chunk but not yet the allocation hid that origin, and showed the chunk's other hours.
The manual promised a prefix, in one page for each hour and in another without that limit.

We made the stronger statement true: a task's cut stops before the first chunk with an origin that the snapshot lacks. The simulation's check now
spans hours, and `BrokenRulesTest` shows that it fails without the rule. Such rows wait for one epoch more.

Three other answers lacked live rows that an earlier one had. Two copies of a slot follow a writer separately, so that is by design, and
the manual now says so. Ruling it out would make each query wait for the slower copy.

## Coverage

The sum that a reply carries was copied from the timeline, so it proved only that the store had the right commit. Now files contribute
through the sets that a scan lists, fresh rows through the masks that it reads, and each piece that was planned and not read adds one.
Three mutants show that each is noticed. Our first version failed every `LIMIT` without an order, which rightly stops early. The simulation
asks no such query, and an export test found it.

## Size

We expected to delete more than we added, and did not. The classes that follow commits and hold the tail went from 1,956 lines to 2,625, with
11 time constants before and after. `TaskMirror` and the spilling of old origins stayed nearly as they were.

A pushed segment of over 32,768 rows, and any small merged file, is still fetched whole by each store that has a slot in it.

## Memory

Each table's tail had its own quarter of the heap. They now share it, by the rule that switches use for ports: a tail is full at four
times what is still free. Equal fixed shares would starve the one busy table among twenty. First come, first served would let it starve the rest.
