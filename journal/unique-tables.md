# Unique tables

Offsets and sequence numbers stop Varve from doubling a row, but not a producer from sending an event twice. A [unique table](../docs/guides/unique.md) holds each identity once, however late its repeat comes.
[The protocol](../docs/protocol.md#unique-tables) has the rules.

## Decide before a row shows

The other choice was to store every copy and mask repeats in queries. That keeps live rows, but a merge can change which copy is first, a `DELETE` uncovers the loser, and every cache and rollup must know the masks.
So appends wait in an inbox until a worker has probed them and sealed the winners. Queries do not change at all. The price is about a second of freshness.

A replace has the opposite problem, since its rows must win over those sealed while it ran. It checks them in rounds, which we call the carry, and holds back seals for a bounded time in the last.
Undo, loads from the lake and `"keep": "unmatched"` use the same carry, so the [lake's own matching](lake-jobs.md#keeping-unmatched-rows) was deleted.

- **A probe names its files.** Any store can answer it, and needs no timeline of a given commit.
- **Files are not sorted by the unique columns.** Key and time narrow a probe to a few rows. We expected a longer sort key to slow merges, but did not measure that. Coarse times are scanned.
- **Losers are kept as spares only while a replace can be undone.** An event that lost to the replace needs a row again after the undo.
- **A lost file of the inbox is discarded.** Nothing in it was acknowledged, so streams rewind and producers send again.

## A lost file

In 0.4.0, one new row of an hour that had lost a file [stopped the whole table](bugs/N1382-one-lost-file-stops-a-unique-table.md), since seals take appends in order. The last option was built first, and the third then took its place.

| Option | Verdict |
| --- | --- |
| Take the file for empty | Events count twice once it is put back. |
| Let other sources' appends pass | Most tables have one stream, and late rows come in all its partitions. |
| Seal the other hours, and leave that hour's rows in the inbox | Chosen. No offset then parts sealed rows from the others, so `committed` freezes and some locks must be refused. We first rejected it for that, but it costs only time, and each row is still either sealed or in the inbox. |
| Acknowledge those rows, and keep them aside | Deletes, erasures, undo and snapshots would all need rules for a third kind of row. |
| Close the hour, and let streams reject its records | Built, since offsets keep their meaning, and rejected records already have storage, a bound and a replay. It was [undone](bugs/N1382-one-lost-file-stops-a-unique-table.md), as it lost rows. |

An earlier draft let those records expire after seven days, which turned a stall into a loss. It also cleared its warning at a replay's first step, and gave 409 to a batch that should be sent again.

## Cost

`retries` and `full` ran once each on 16 cores of a shared machine, with `--filled 6 --writers 8 --history-hours 48 --warmup 30 --duration 105`.
That is 300,000 events and 1,500 queries a second over 160 million rows. The full run of 62 minutes has not been made.

| | `retries` | `full` |
| --- | --- | --- |
| Cores | 4.7 | 3.9 |
| Seconds until a row shows: median, p99, longest | 1.03, 2.66, 3.4 | 0.19, 0.38, 0.5 |
| Million rows of history loaded a second | 1.84 | 5.03 |

In `retries`, none of 206,788 checked answers was wrong, and `repeated` equalled the 18,406,510 events that were sent again. Its queries' p99 was 9.6 ms. Other work probably disturbed that of `full`, which was 31.6 ms.
Probes took about 0.25 cores, or 0.55 during the replay, and seals under 0.2.
On four cores of an overloaded machine, a run at 100,000 events a second was exact too, but its rows showed 20 to 30 s late.

Late rows were timed apart, in three rounds on one segment of 2 million rows and 20 keys, with 18 rows a probe. The file was in the operating system's cache.

| For each row and file | `long` id | UUID |
| --- | --- | --- |
| Pages in the store's pool | 1.2 to 1.4 µs | 1.8 to 2.2 µs |
| Pages not in the pool | 34 to 38 µs, 43 KB | 61 to 68 µs, 79 KB |

The design had assumed 3 µs. So 9,000 cold rows a second take 0.3 cores and read 390 MB a second, for each file that may hold their keys. We have not measured how many of the queries' pages they evict.

These ran once each, on four busy cores.

| Seconds | `long` id | MD5 id |
| --- | --- | --- |
| Load 10 million rows from the lake | 8.4 | 21.7 |
| Likewise, of which half are repeats | 9.4 | 33.8 |
| Restate 1% of 15 million rows | 7.7 | 18.5 |
| Undo | 1.0 | 1.4 |

## Tests

The rules and their simulation were written together. It found [N770](bugs/N770-late-commit-ends-the-next-round.md) and [N771](bugs/N771-staged-files-of-a-unique-table-leak.md), and about 2,200 seeds passed after those fixes.
It catches nine broken rules. A tenth, an undo that revives spares from before its cut, was not caught in four minutes, and is left to `UniqueTablesTest`.
On a unique table it lets an undo fail if a later change overtakes it, and allows no partial answer.

The audit's client with repeats has the same author as the feature. One small run lost and doubled nothing, and found [N772](bugs/N772-undo-changes-its-cut.md).
That run also broke `CLEAN_COLD_START` and `STALE_ONLY_WHEN_CUT_OFF` on a plain table, while the machine was overloaded.

An independent tester, which was a model, compared about 600 random steps with its own model of the table, and lost files by hand. It found
[N1003](bugs/N1003-committed-is-ahead-of-queries.md), [N1005](bugs/N1005-unique-undo-ignores-accept-loss.md) and [N1006](bugs/N1006-bad-records-are-rejected-twice.md).

## Left open

- Streams still stop once 4 million rows are set aside, which takes seconds if a busy table loses a file of its current hour.
- One worker seals a table, and one runs each carry.
- Cold probes share the queries' page pool.
- Merges do not check that their rows are unique.
- A replay's answer has no `repeated`.
