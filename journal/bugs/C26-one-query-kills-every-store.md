# C26: one query kills every store

**Found by** an independent tester, which was a model.

**How it showed.** `APPROX_QUANTILE(price, 0.99, 20000)` over 10,000 groups ended each store in turn with `OutOfMemoryError`. So did 1,500 calls of
`ARRAY_OFFSET` on one array of 10,000 elements.

**Cause.** A KLL sketch allocates `k` doubles when it is made, and was charged 400 bytes. Each call kept a parsed copy of its last argument, which was
charged nowhere. And a scan measured itself only between batches, while one batch can make 1,024 sketches of 512 KiB.

**Fix.** Each scan has a `Meter`.

- A sketch is counted before it is made. Other aggregates and collected columns report their growth one by one. Every 256 KiB, the scan checks its limits.
- Whatever only saves time asks for room, and does without if it is refused: parsed arguments (`Last`), a call's results by string, `DirectIndex` and
  the table in `KeptStrings`. Together they get a quarter of the scan's limit, or 4 MiB in a derived column.
- `ARRAY_OFFSET` remembers where elements start, and copies none.
- A regular expression is weighed before it is compiled, since a column can supply one of 4 MB.

Charging caches like groups was the other option. It would refuse queries that need little without them, and whether a record is rejected would depend on
what a writer had seen before.

**Test.** `ManyCallsTest` runs fixed queries in a JVM with a small heap. `RegistrySweepTest` takes a seeded sample of cases made from the registries of functions,
aggregates and types. It began in that JVM, and now tries them on a cluster, as queries, jobs, exports and derived columns.
Its rows also come through Kafka as JSON, Avro and Protobuf, and so do 34 records of about 4 MiB or with false counts, whose shapes make the most of their bytes.

**What the first attempt missed.** The sweep ran out of memory in `KeptStrings`, where each text column of a result had a table as long as the scan's whole pool
(N1400), and then in `RowCollector`, where 800 computed text columns grew unchecked for several batches (N1401).

**Cost.** A group with a default quantile sketch counts 2,000 bytes instead of 400, so such queries are refused sooner. Calls without room for a cache are slower.
The time was not measured.

**Not covered.** The whole sweep would take hours on four cores. 380 of its trials have run, and killed no node. Many jobs among them were cancelled after 3 to 8 s. Through Kafka, 48 more have run, and those 34 records into every type of column. None killed a node. Calls that need a constant are only refused.
[C44](C44-wide-export-kills-a-worker.md) and [C45](C45-many-terms-kill-a-worker.md) were found without it.
