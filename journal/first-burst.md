# Why the first burst of old weeks slowed the last day

## The problem

In [one run of `cold`](old-weeks.md#the-two-builds-on-32-cores), the last day had a p99 of 1,534 ms in the first burst, and of 144 and 120 in the later ones. Even answers that fetched nothing took 909 ms.
We had inferred that workers were still rolling up days on the same cores.

A build that reads the clock at each hop ran on 10 quiet cores. Its month was made too large to be kept, as the full run's is, with `MOST_KEPT_ROWS` at 64 million.
Without that, the warm-up's queries have the whole month rolled up before the first burst, and nothing shows.

```bash
bin/varve bench --variant cold --stores 1 --writers 3 --meta 1 --partitions 4 --events 10000 --seed 11 --history-hours 288 --history-rows 300000 \
  --queries 750 --warmup 30 --duration 8 --surge 8 --calm 15 --set warmUpMillis=0 --set worker.rollupQuietSeconds=15
```

## Causes

| Cause | How it showed | Change |
| --- | --- | --- |
| **Old weeks were planned on the I/O threads.** A week that lacks all its files is planned in 0.6 ms. Once the flood has brought most pages in, finding them in 168 files takes 7 to 25 ms, with no checkpoint. | The trouble began 2.5 s into the burst. Cached queries then waited up to 250 ms before their scans began, and took 1 ms of CPU. | A scan that meets over 32 partial files leaves the I/O thread. Its shape then starts elsewhere for 250 ms, as after any overrun. |
| **A backfill commits during the first burst, and during no other.** Its hour was too old to be loaded ahead, so each key fetched its pages again. | For 6 s after the commit, up to a tenth of the last day's queries fetched one file. | A store loads the next version of an hour that queries keep reading, if that hour takes under an eighth of its cache. |
| **A query waited for the whole download of a new rollup.** Stores begin to load those at their commit, which is when queries begin to read them. | After a month's commit, queries by the day waited up to 1.1 s for one file. | Such a file is opened by its tail and loaded in runs of 1 MiB, so queries fetch their own pages meanwhile. That costs a request for each run. |

Having workers announce a rollup before its commit would spare those queries their one fetch too. It needs a change to the protocol, since a store must know which layers to load, and was not built.

## Figures

Before these changes, one run of that command gave the last day a p99 of 818, 40 and 19 ms in the three bursts. No answer was wrong.
The one run with them shared its cores with a test suite, and is void. **So each change has a test of its behaviour, but no gain has been timed.**
