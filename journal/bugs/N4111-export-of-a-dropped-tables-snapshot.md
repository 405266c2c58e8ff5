# N4111: a lake export cannot read only dropped tables `AT SNAPSHOT`

**Open. Found by** an independent tester (a model), with [N4108](N4108-job-cannot-read-a-snapshots-former-table.md).

**How it shows.** The export gets 404, and is told to copy the rows with `CREATE TABLE AS`, which works.

**Cause.** The catalog files each job, its `requestId` and its lock under a table that exists. This export has none.

**What a fix needs.** A job and a lock without a table, in the rules for submitting, claiming and committing. Filing it under an unrelated table would fail it at that table's drop, and tell a tenant that table's name.

**Test.** `DdlTest.soDoesAnExportAfterTheDrop`, marked as a known bug.
