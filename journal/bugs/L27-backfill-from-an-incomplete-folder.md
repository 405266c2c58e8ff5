# L27: a backfill overwrote hours from an incomplete folder

**Found by** two independent testers, which were models. An interrupted `export` left `10.csv.part`, which was read as a whole file: 30,004 of 600,001 rows remained. Flink's hidden `.inprogress` file was passed over: 10 of 100. An export that had its manifest and no part left 50 of 100, and a corrected file beside a part gave 150.

**Cause.** The guard listed the names that were known to be unfinished, and all else passed. [N960](N960-unfinished-files-in-the-lake.md) and [N724](N724.md) had each added to that list. A manifest was opened only if a part lay beside it, and compared only with files that were named like parts.

**Fix.**

- `FileKind` lists what is safe: a format's ending or none, and a few markers. A backfill of an interval refuses any other name.
- Every manifest is opened, and binds all files at and below its folder. Another program's `manifest.json` has other keys, and binds nothing.
- A running export's drafts count, and so does `_temporary/` above a partition.
- `load` and `backfill` refuse a draft such as `10.csv.part` also when it is named, as a shell's `*` does.

| Option | Verdict |
| --- | --- |
| Add the new names to the old list. | The next writer would have another. The list stays only for appends, for its clearer message, and for drafts that look finished, as Beam's and DuckDB's do. |
| Be as strict with appends. | Scripts that load `.dat` files would stop, though an append discards no row. |
| Demand `_SUCCESS`. | DuckDB and pandas never write it. |
| Refuse any unfinished multipart upload. | Buckets without a lifecycle rule keep those for years, unseen. Only Varve's own count. |

**What the first fix got wrong.** A third tester showed that only `_temporary/` was looked for above a partition, and not the staging folders that have a job's id in their names. It also showed that an empty manifest of another program, or one with the same keys, got its folder refused. A manifest now binds only if it names an export's part. And the new listing of uploads failed every backfill from a server that answers it with 501, which now counts as forbidden.

**What cannot be seen.** S3 Express cannot list by the start of a name, so there only `_temporary/` counts above a partition. A writer that writes text under its final name, or that has not begun a file yet, leaves no sign.

**Tests.** `DataFilesTest` and `LockedExportTest.aShellsPatternDoesNotBringInTheDraftOfAnExport`. **Cost.** A folder with other files beside its rows must be tidied before it can replace an interval. A request makes one more listing of uploads, and four for each level of partitions.
