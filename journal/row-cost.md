# What a row costs its writer

## The problem

Two writers with wide lanes took 440,000 events a CPU second, and the goal was 800,000. Thread clocks gave a writer's steps 1,290 ns an event, against floors that add up to about 400:
67 for LZ4, 122 for a parser of one fixed layout with no checks, 45 for a chunk and 142 for a segment. The plan was to inflate and parse in one pass, into one builder for each hour.

## Method

`RowCost`, among the tests, takes generated clicks of about 200 bytes through a writer's steps on one thread: LZ4 batches of 100, a chunk, its encoding for stores, and a commit's segments. It prints CPU time and garbage.
Every figure below is from an Intel machine whose cores were three to six times overbooked, so one step's time varied by up to a factor of two. Each pair has the median round and the best.

```sh
java -cp 'core/target/classes:core/target/test-classes:core/target/lib/*' io.varve.writer.stream.RowCost 4 5000 100 8 1
```

Before any change, with chunks of 36,000 in four slices:

| Step | ns | Bytes |
| --- | --- | --- |
| Inflate, and copy each record | 212, 206 | 294 |
| Parse, join the slices, order by hour | 1,072, 1,036 | 295 |
| Encode the chunk | 38, 36 | 24 |
| Sort and encode segments | 269, 254 | 220 |

So parsing was two thirds, and the work went there.

## What was tried

Each row adds to the one above. They are single runs, at different moments.

| Parsing | Four slices, ns | One slice of 20,000, ns |
| --- | --- | --- |
| A byte at a time | 1,072, 1,036 | 808, 570 and 1,004, 639 |
| Learn a record's shape, and scan a field of 64 records at a time. Remember short strings across chunks. | 922, 793 | |
| Fetch the strings' slots all at once, and append to a chunk's dictionary without hashing | 767, 580 | 593, 438 |
| Put a run of records into each column at once | | 539, 424 |

The last step's gain is within the noise. It stays because the profile no longer shows the puts.

Old and new then ran alternately, on one slice:

| | Old, ns | New, ns |
| --- | --- | --- |
| Parse, median round | 559, 901, 877 | 476, 475, 443 |
| Parse, best round | 521, 625, 582 | 423, 442, 364 |
| All four steps, median rounds | 946, 1,394, 1,337 | 912, 923, 859 |
| Parse with the quick compiler alone, chunks of 1,000, one run | 968, 660 | 477, 441 |

**Slices cost a third more and 100 bytes an event,** for each has its own dictionaries, and they must be joined. A task now slices only while further records wait. In a backlog it still does.

## In a cluster

```sh
bin/varve bench --meta 1 --writers 1 --stores 1 --partitions 24 --events 250000 --queries 50 --warmup 35 --duration 20 --history-hours 12 --history-rows 2000 --replace-every 1000 --seed 1
```

One run each, on 8 cores, with no wrong answer: the writer took 10.2 CPU seconds before and 7.4 after, so **490,000 and 680,000 events a CPU second. The goal of 800,000 is not met.**
Of the 7.4, the thread that fetches, inflates and parses took 4.7, uploads 1.2, compilers 0.5 and the collector 0.4. That thread takes 940 ns an event where the loop's two steps take about 650. The rest was not traced.

## The light writers' extra sixth

The standard run's 48 writers took 36 CPU seconds where 0.5.0's took 31. That run was not repeated. Three clusters of five light writers, each with 6,200 events a second, ran side by side instead.
The figures are each writer's CPU milliseconds and wake-ups a second.

| Threads | 0.5.0 | Before the scanner | After |
| --- | --- | --- | --- |
| Calls to and from other nodes | 7.3, 27 | 10.9, 39 | 6.1, 33 |
| The timers of heartbeats and pulses | 2.4, 17 | 3.7, 23 | 2.7, 21 |
| Fetching and parsing | 22.5, 7 | 25.9, 9 | 20.0, 11 |
| All but compilers and the collector | 50.1 | 59.2 | 43.8 |

**This proves no gain.** The first two were starved, and looked for metadata's leader, while the third had a calm stretch. It only suggests where the sixth lies: over half in calls and their timers, and the rest on Kafka's thread.
Each second a writer now sends six pulses, answers a router twice, and asks Kafka four more questions. None of those was removed, since leases and answers' ages rest on them.
By the loop, the scanner saves a light writer 220 to 490 ns an event, which would be 1.3 to 2.9 of the 5 seconds.

## Why a field at a time

An earlier prototype matched whole records to a shape, and gained nothing clear in a cluster. Within one record each field waits for the end of the one before, and each turn of the loop has another type.
Across records the turns are independent and alike, so the processor overlaps them, and their cache misses too.

The shape is the bytes between the values, so nested objects, spaces and unread fields need no code. Nulls, fractions, negative numbers and escapes go to the plain reader, one cell at a time.
Each row still ends through the same code as any other, with its transform, its required columns and its time's window, and any failure is judged again by the full parser.
`ShapeScannerTest` compares the two ways on generated and damaged records. Records of over 2 KiB, Connect's envelopes, pushes and streams whose records mostly differ in their keys gain nothing.

## Wrong guesses

- **That the parser's instructions were its cost.** The first scanner ran far fewer, and gained 14%. Its profile was cache misses: the table of strings, each string's header, and the records themselves.
- **That the code would be much slower under the quick compiler.** It was nearly as quick, which also says that memory sets the pace. It counts bytes by a multiplication, since that compiler has no instruction for counting bits.
- **That touching every cache line of a record ahead would help.** It gave 477, 386 against 521, 351.
- **That smaller chunks or a young generation of 32 MB would keep the bytes in the cache.** They gave 446, 371 and 490, 386, against 521, 351.

## What was not built

**Each record is still copied, and still has its `SourceRecord`.** Writing and reading those copies are about 17% of the loop's samples, which leave out LZ4.
Inflating into large arrays would save only the objects, since the same fresh memory is written and then read. Only parsing while a batch is inflated avoids that.
But a task reads records again when it splits a chunk, meets a watershed, takes up a new definition or owes rows, and a position's fingerprint needs the last value. So that takes a second way to hold records. This was reasoned, not tried.

**There is no builder for each hour.** Ordering by hour is 4% of the samples, and a chunk goes to stores as one batch with one dictionary, so the builders would have to be joined at about that price.

What is left is flat. No method has over 7% of the samples, and the four steps take twice their floors on this machine.

## Packed records

The loop's four steps took 750 ns where a cluster's writer took 1,400 or more, so we profiled the writer. **The collector had 11%,** which the loop's thread clock had never shown. It copied a chunk's records, two objects each, whenever it met them alive.

A fetch now keeps 64 records in a few arrays (`PackedRecords`), and the scanner reads their values in place. It is still a list of `SourceRecord`s, made on demand, so splits, watersheds and owed records need no second way.
A commit's chunks also go to the segment writer without being joined.

| In the loop, medians of two runs, ns | Inflate | Parse | Segment | Garbage, bytes |
| --- | --- | --- | --- | --- |
| Before | 172, 153 | 392, 339 | 178, 169 | 712 |
| Packed | 169, 178 | 363, 375 | 167, 176 | 687 |
| And not joined | 200, 174 | 445, 363 | 164, 155 | 614 |

**So packing gains nothing on the thread,** against our guess of 130 ns. The copy that it saves had also fetched the bytes in order, and the scanner's first pass now met the misses. The scanner therefore touches them first.

Three alternate runs of one writer showed nothing either: 8, 7 and 8 CPU seconds before, and 8, 8 and 9 after, on a crowded machine. So an old and a new writer ran side by side in one cluster, each with 24 partitions.
The figures are for three stretches of 20 s. No answer was wrong.

| CPU s | Old | New |
| --- | --- | --- |
| 200,000 events a second each, on 8 cores with priority: in all | 7.23, 6.95, 6.94 | 5.70, 5.60, 5.46 |
| Fetching and parsing | 4.01, 3.88, 3.91 | 3.68, 3.62, 3.64 |
| Encoding and uploading, where its threads lasted | 1.11, 1.12 | 0.94, 0.98 |
| The collector | 0.84, 0.88, 0.98 | About 0.1 |
| 100,000 each, on crowded cores: in all | 4.38, 3.72, 3.79 | 4.02, 3.98, 3.69 |

That is **715,000 events a CPU second against 570,000** at the higher rate, and no clear gain at the lower. The goal of 800,000 is not shown. The same old code gave 680,000 on another day.

Parsing while a batch is inflated would keep the values in the cache. By the profile that is worth about 60 ns of 1,400, and it would end the parsing of a backlog on several threads. It was not built.
The largest step left is LZ4, at a tenth of the loop. In the same run, a store's tail took about 330 ns an event and a worker's merges 560, half of each for rollups.

**A bug on the way.** A record whose length passed its batch's end was added to the chunk before that was noticed, while the position stayed before it. Each retry could then have added its row again.
It takes a valid checksum over a malformed batch, which Kafka refuses to append. `FetchedLogTest` has the case.

## One more profile

One writer took 250,000 events a second from 24 partitions on six busy cores, and was sampled from its 38th second to its 56th, twice. It took 7 CPU seconds for the timed 5 million events both times, which the report rounds, or about 715,000 a second.
In the second run parsing had 28%, fetching and inflating 24%, segments 17%, and **the compilers still 11%**. No method had over 6%. In the first run, the collector's marking added about a tenth.
So a writer that has run for minutes may pass 800,000, and this profile does not show it. Nothing was changed.
