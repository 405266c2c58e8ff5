# What a dashboard query costs, and what limits their rate

The goals were 45,000 queries a second on `full` and a p99 under 7 ms at 1,500. **Neither was reached by this work.** This entry has the profiles, the
two designs that were tried against them, and what is still in the way. [release-figures.md](release-figures.md) has later runs at full size.

Unless a figure says otherwise, it is from one run on 16 reserved cores of a 32-core virtual machine: one router, one store, 300,000 events a second,
720 hours of 30,000 rows, and async-profiler. The other 16 cores were busy and share the last-level cache. The same router code cost up to half as much
again from one run to the next, so a gain under about 15% is not shown by these runs.

## The problem

At 15,000 queries a second:

| Role | µs a query | Largest parts |
| --- | --- | --- |
| Store | 280 | Nothing above 7%: segments' bytes 5.8, tail blocks 4.6, group tables 2.7, the run queue 3.3, switching and waking threads 8 |
| Router | 132 | The kernel 30%, writing JSON 7, parsing JSON and SQL 6 |
| Load generator | 84 | Mostly the kernel |

With 6 cores for ingestion, 45,000 a second would take 28 cores even on this thin history. But the rate stopped at 16,500 with a quarter of the cores
idle, and on 32 cores at 25,000 to 29,000 likewise. Threads were runnable and not running: the store's scan threads ran for 2.9 cores and waited for 2.4,
beside 4.5 idle ones. This kernel [packs threads onto few cores](waiting-for-a-core.md).

The profile is flat, and all of it is slow. A one-key query costs 60 to 100 µs on one warm thread, and about three times that in a running store. We infer
that it finds the processor's caches cold, since over 100 scan threads each ran 1.5 queries between two switches. The machine has no counters to show it.

## First design: read less

A one-key query had 27 sources: 6 summaries and lasting files, and 21 young files and blocks of the tail. The result cache spared 2% of segment reads,
because a query that read summaries did not use it, and an entry died with any change to its files.

| Step | Outcome |
| --- | --- |
| Results of summaries are cached too, in two nested sizes (`9bf6f67`) | 47% of segment reads spared. A third of look-ups hit. |
| An entry names its sources, and stands in for them while others are added. Final blocks of the tail are sources too (`c45f3e1`). | 42% of windows hit, and then read 1.3 sources instead of 27. 13% record. **No gain in CPU could be shown:** 310 µs, against 280 in the run before. |
| A lasting result that spares less than about 32 look-ups is refused, and the refusal is remembered | Before, it was recorded as often as it was used: about 2,600 times each in 16,000. Not measured after. |

The hits go to the keys that are asked for most, whose rows were in the processor's cache anyway. A key that is asked for less than once between two
merges gains nothing, and such keys are most of the misses to memory. The second step was kept because it bounds the cost of a hot key or of a query
on all keys, and since it spares the latter several merges of 10,000 groups. Both are reasoned.

## Second design: change threads less

Three scans in four went through the run queue, though most end within their first slice. A task that only waited for its thread to wake counted as
a backlog, so every later scan was queued too, and each woke a thread of its own. A scan that lost its core for 5 ms also stopped all
scans from starting on I/O threads for 250 ms.

Now a scan is queued only if every core is taken or its I/O thread is behind, one thread is woken at a time, and a loan of an I/O thread is extended once.

| | Cores for queries in the store | Switches a second |
| --- | --- | --- |
| Before | 4.7 | 11,700 |
| After | 4.1 | 6,300 |

The second run also had six I/O threads for four, 2 ms for a round of them, and no rest at all after an overrun. None of those three was kept, and
the six threads cost the router 9% more.

## Both together

| | `9bf6f67` | `36d951bc` |
| --- | --- | --- |
| p50 and p99 at 1,500 a second, ms | 1.26, 4.44 | 1.10, 3.57 |
| At 15,000 a second | 2.6% refused | None refused, p99 17 ms |
| The store's µs a query there | 280 | 196 |
| Its threads' switches a second | 11,900 | 5,200 |

No answer was wrong in either. The machine was quieter for the second, in which the router cost 11% less too, and the rule for [admission](admission.md) had
changed. Only 5 to 8 s were timed at 1,500, with no replace.

## Each class against its roofline

Processor time on one thread, from request to reply, at `ab88970d`. `DensityBenchmark`, which `d8d097d5` deleted, was changed to hold a quarter of the slots, without the
largest key, at the real 300,000 rows a second, so each key is as dense as in `full`. One young file changes each second, and the tail stands still.
The roofline is the rows of the best layout at 0.44 ns, plus a miss to memory (176 ns) for each file and block.

| Query | Mean µs | p99 | Files | Rows read | Roofline, µs | What the rest is |
| --- | --- | --- | --- | --- | --- | --- |
| By minute | 105 | 418 | 5 | 2,500 | 3 | Planning 21%, prefetching 15%, raw fresh rows 15% |
| By hour | 76 | 289 | 7 | 1,700 | 3 | The same |
| By day | 111 | 372 | 18 | 2,600 | 5 | |
| Campaigns | 76 | 301 | 3 | 2,200 | 3 | |
| Places | 537 | 1,316 | 39 | 21,000 | 15 | Seeking in 30 dense files that no summary holds; 800 groups of two strings to decode and write, 15% |
| Past day | 227 | 1,052 | 17 | 1,600 | 5 | |
| Top 20 of a quarter of the keys | 271 | 981 | 10 | 73,000 | 12 | |
| Publishers | 2,527 | 9,511 | 30 | 385,000 | 1,800 | A third is bringing in pages of raw rows |
| The mix | 199 | 2,059 | 12 | 14,600 | 41 | |

Only `publishers` is near its roofline. The others are 20 to 45 times above theirs, nearly all of it fixed cost for each query and each source.

## Which tiers of the cache pay

The same benchmark at 10,000 queries to each change of files, four processes at once on four busy cores. By-minute, which the tier for single files
hardly touches, shows a noise of 6%.

| Without | The mix, µs | Places | Top 20 | Publishers |
| --- | --- | --- | --- | --- |
| Nothing | 149 | 397 | 234 | 1,559 |
| The lasting sources' result | 150 | 442 | 213 | 1,734 |
| Single costly files | 160 | 419 | 247 | 1,758 |
| The whole window's result | 136 | 368 | 294 | 1,373 |

No tier was deleted, and none pays much. The lasting result helps the dear classes by a tenth and cost the cheap ones as much, so the cheap ones
no longer get it. The whole window's result loses here, but this benchmark gives it one young file to spare, where a running store has 21 sources.
It is the first to test again on a quiet machine. Runs of a shelf were not tested: on `full` only a store that has no summaries yet uses them.

## A store with no layouts

With string keys over weeks, the steady state is near the goal and the way there is the problem. On 8 cores, with 60,000 rows an hour and 1,500 queries
a second, `payments` was refused for 25 s and `plays` for 45 s. Their last two windows of 5 s had p99s of 7 and 9, and of 8 and 5 ms, on about 1.5 cores
of the store for `payments`. Deriving costs 110 ns for each row of clicks, or 150 CPU seconds for `full`, and about 400 ns for each row and layout of `plays`.

| Change | Evidence |
| --- | --- |
| A layout's summaries are written on several threads, but only one at a time that may come out too large | Before, the widest layout's went one after another. It needs idle cores, and was not timed with them. |
| While summaries wait, those that are sought get only their finest grain | The coarser ones were half of deriving. The effect on a cold start was not timed. |
| Uniting dictionaries overlaps its cache misses | From 24% of deriving to 9%, in one profile each |
| A summary that merges spoil within a minute is remade only at its full price | Remaking the busy hour's was 21% of a store at 3,000,000 events a second. Not measured after. |
| A rehearsal reads a file's rows once at most, and each question once | It was half of the layout threads' time where one key had 86% of the rows. Not measured after. |

Side by side on 8 cores each, on a busier machine than above, `plays` was refused for 70 s at `49de1e4` and for 55 s with all of these. In the last 12 s
the first still refused 4%, and the second had a p99 of 130 ms. More queries timed out in the second: 4,532 against 1,665. **The goal of 8 ms on 2 cores is missed.**

Layouts are still kept only in memory. Saving them would not help after a load, which is the case that the benchmark has, and would add 3 bytes a row to
a store's disk, which is at its goal of 20 without them. That is reasoned.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Sparing half of the reads would spare about half of the time. | It spared the reads that were cheap. |
| Misses in page tables were the cost, since ZGC gets no huge pages here. | Generational Shenandoah with huge pages, side by side on 8 saturated cores each, used 10% less for queries and answered 6% fewer. |
| Twice the threads would shorten a cold start (`9c0d7b24`). | On 8 cores both mixes settled later, though that run was noisy. The cores were full already, and each thread had half the heap, so we think that more summaries came out too large. Undone. |
| A part whose summary is too large is always halved. | The bound fell by one row, so a part that then lost a few stayed whole and was never tried again. We think that is why `places` read 91 files for 25 in one run. The bound now falls by a quarter, and the next run read 25. |

## What stands in the way

- **Sources.** Each costs a dozen dependent misses through objects before its first row. Fewer young files, or one flat directory from key to rows for
  all of a bucket's young files and blocks, is the design that was not tried.
- **Fixed cost.** A scan builds its filters, kernels and tables anew: 30 KB of garbage for the lightest query.
- **The router** alone would need 6 cores at 45,000 a second, and the generator 4.
- **Deriving for each new version** of a dense hour takes 2 to 3 cores while it lasts.
