# N1782: a table with fewer paths refused an export to NDJSON

**Found by** an independent tester, which was a model, on real processes. It was part of N1661, and release 0.4.0 took the file.

**How it showed.** A table that reads `$.x.a` refused the export of one that reads `$.x.a` and `$.x.b`. So did a table with one more path in the middle.

**Cause.** [N1606](N1606-another-tables-ndjson-gave-nulls.md) compared a digest of all paths, which matches only a table that begins with the same ones.

**Fix.** If the digest differs, `ExportedRow` compares the first row with the table's paths, at every depth. An export spells out its nulls, so that row stands for all.
A value can be missed only if the row lacks a path that is read, and has one that is not. Only then is the file refused.

**Not taken.** A digest for each column would lengthen every row.

**Test.** `ProvenanceTest.anotherTablesJsonSuitsOneWithFewerOrMorePaths`.
