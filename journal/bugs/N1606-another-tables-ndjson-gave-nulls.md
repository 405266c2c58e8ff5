# N1606: another table's export to NDJSON was loaded with nulls

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A table with a path and a masked column was exported, and appended to one with plain columns of those names. Both became null.

**Cause.** The export has its values at its own table's paths, and under `__derived`. Only stored rows were checked for either, and another table's are events.

**Fix.** Unless the request says `events`, the mark's digest of paths must fit this table too, and `__derived` gets the file refused with the two ways to say what it is.

**Not taken.** Refusing only if the first row lacks a key that this table reads misses paths that differ further down.

**Test.** `ProvenanceTest.anotherTablesJsonLosesNoValueAtAPathOfItsOwn`. **Cost.** A table that reads only some of those paths needs `--rows events`.
