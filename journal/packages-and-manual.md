# Splitting packages, and halving the manual

## Packages

Seven packages had 34 to 74 files side by side, and their listings said nothing of their parts. A graph of which class names which showed
that they were nearly layered already: a proposed order had about ten uses that pointed backwards, and all but one went by moving a method or a constant.

A split costs privacy, since Java has nothing between a package and public. A small program on the compiler's API listed the uses that
crossed the new lines, and only those declarations became public: about 580, of which 350 are in `segment` and `query.sql`.
`PackageOrderTest` keeps `segment.format`, `segment.sort` and `query.sql.bind` within their parents.

| Considered | Outcome |
| --- | --- |
| `timeline.state` apart from the rules | Not done. Every field of `State` would be public, and a released constant would change its class. So `timeline.catalog` has 38 files. |
| The binders by kind of clause | Not done. They call each other in one cycle, as SQL's grammar does. |
| Nesting `Job`'s 16 fields in smaller records | Not done, because the record is stored. A private mutable copy lets each step name only what it changes. |

One trap: Jackson writes a public `isEmpty()` as a property, so making `Bucket`'s public would have changed stored snapshots.

## The manual

It had 29,060 words by `wc -w`, which counts 3,700 table rules and list marks too. The goal was 17,500.

| What | Words |
| --- | --- |
| The pages on the benchmark, the simulation, the audit's checks and chaos moved to their modules' READMEs, since only contributors run them. | About 4,200 |
| Internal thresholds and single parts' timings moved to [thresholds](thresholds.md) and [part figures](part-figures.md). | About 1,600 |
| Repeats went, such as a table of routes that each page gave again, and two-column tables of sentences became lists. | About 5,800 |

So half of the cut is a move. The [protocol](../docs/protocol.md) stays whole, although at a sixth of the manual it was the easy saving.
To find lost facts, every quoted name and every number with its unit in the old pages was searched for in the new ones. That brought back
the AWS variables, the prices and the metrics' names. System tables' columns are left to `INFORMATION_SCHEMA`.

## Trying it again as a new user

From a fresh clone and an empty Maven repository, the first build took 79 s and 285 MB. The demo and the manual's examples ran, the demo
also on 2 cores. A running cluster of 0.1.0 was upgraded in place with an open lock, a producer and a loaded file. Of 102 variants of a
CSV and an NDJSON file, as spreadsheets and editors save them, none was misread.

| Found | Now |
| --- | --- |
| `DELETE /v1/tables/t?interval=...` dropped the whole table. Only appends and SQL jobs refused unknown URL parameters. | Each write's route names those that it takes. |
| A `REPLACE` skipped all that followed `PARTITIONED BY`, even a `WHERE` or a `UNION`. | 400 |
| `varve sql` sent `DELETE` and `UPDATE` as queries, which were refused. | They run as jobs. |
| After the upgrade, a store called each of its old cached files damaged, for which the manual says to replace the disk. | They are fetched again without a warning. |
| One example's compaction held the hour that the next example locks. | It takes another day. |

All but the second came from typing what a user might. Reading several thousand lines of new code found only that one.
