# Pushes with a few rows in many hours

**Problem.** A batch made a segment and an entry for each hour that it touched, and each such hour was merged again within a second. 200 pushes
a second, of 340 rows in about 100 hours, are 20,000 entries a second for every replica, store and router, and 720 merges.

```bash
bin/varve bench --variant spread --writers 4 --partitions 8 --history-rows 20000 --warmup 15 --duration 40
```

On 8 reserved cores of a 32-core virtual machine, at 68,000 events and 1,500 queries a second, one run each:

| | Warm-up: p50, and queries lost | Timed | Segments at the end |
| --- | --- | --- | --- |
| The release (30 s timed) | 4.9 s, 1,551 of 7,444 | No report: too many segments to list | 525,893 |
| Stores that follow [differences](epochs.md) | 7.1 s, 1,284 of 9,533 | The same | 606,256 |
| Epochs, shared segments and paced merges | 46 ms, 3,012 of 22,544 | p50 1.9 ms, p99 72 ms, none lost. Rows visible in 230 ms at p99. | 66,996 |

Against `push` with the same events and producers, at 300 queries a second with one replica, one run each of 40 s on an overloaded machine:

| | Metadata, CPU s | Stores | Worker | Writers | p99 | Visible, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `spread` | 25 | 79 | 24 | 34 | 61 ms | 730 ms |
| `push` | 26 | 77 | 14 | 53 | 60 ms | 440 ms |

The latencies there are mostly the machine's. Whether p99 is within twice the standard run's on idle cores was not measured.

**A wrong guess.** The first profile had blamed the store's loop, so we hoped that cheap entries would be enough. They were not. The worker
fell behind as well, and nothing bounded the entries.

## Options

| Option | Verdict |
| --- | --- |
| Cheaper entries | Built, and not enough: the second row above. |
| One entry that spans hours, which a worker divides later | Reasoned. It is the cheapest, but a replace freezes its input hour by hour. Every lock would have to wait for such entries to be divided, while pushes took the old path, and jobs, snapshots, undo and retention would all have to know of them. |
| The same, but split by the catalog when a lock is granted | Reasoned: 100,000 entries in one step, and writers still encode a segment for each hour. |
| Batches share segments | Built. It adds one command, and nothing that reads the timeline changes. |

Sharing needs company, and 48 writers get four batches a second each. So a writer sends a scattered batch on to one writer that all agree on
for the table. That one commits groups, paced to 4,000 segments a second. The cost then has a ceiling, whatever the number of pushes.

A group commits whole or not at all, since its rows are mixed. If a batch is a repeat or out of order, the catalog names it. It goes alone,
to get its usual answer, and the rest go again.

The price is the wait: an acknowledgement took 190 ms at the median and 570 ms at p99. A batch that comes alone does not wait. One
writer parses all of a table's scattered batches, which should limit them to some hundreds of thousands of rows a second; we did not measure that.

## Merges

A merge of a few rows costs a new file on every store, and spoils the cached results of its shelf. Thin merges now wait 20 ms for each that
was last started. A dozen hours of late rows are merged as before. A month of them is merged every 14 s, together, so that each pack is read once.

In the profile after the change, 7% of a store's samples were on its loop and 85% in queries, mostly reading small files and the tail.
