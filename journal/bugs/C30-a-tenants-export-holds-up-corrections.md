# C30: a tenant's export held up every grouped `REPLACE`

**Found by** an independent tester, which was a model. A tenant exported a grouping of 10^12 unnested rows. An admin's `REPLACE` of ten rows then waited, and the tenant could not cancel its export.

**Cause.** Such an export was a job like any other. It could take a worker's four places, all its job threads, and the one turn for a query that cannot be divided, with no time limit.

**Fix.**

- `ReaderLane` runs these exports one at a time, on a thread of their own, within that thread's memory and without helpers.
- An attempt fails for good after `worker.readerExportSeconds`.
- A token can cancel its own export. A cancelled job gives up its place at once, and the writing of files checks for it.
- The job has a digest of the filters that it was planned with. Routers fail it once their tokens no longer grant those.

| Option | Verdict |
| --- | --- |
| A time limit alone. | Each correction could wait that long, again and again. |
| Abort the export whenever a correction comes. | With a correction a minute, no longer export would ever end. |
| Let it take all threads but one. | A worker may have only one, and the turn for large queries would still be shared. |

**Tests.** `LakeJobsTest.readersExportsHoldUpNoCorrectionAndHaveATimeLimit` and `TenantsTest.aTenantsExportEndsWhenItCancelsItOrItsRightsChange`.

**Cost.** Such an export has one thread where it had all workers, and at most 91 MiB for an ordered query where it had 256. While it computes, it has one of the shares of memory at which jobs and merges of older rows take turns. Tenants' exports still wait for each other, in the order of their requests.

**What the first fix missed,** as an independent tester found. The digest lacked the token, so an export went on after a leaked token had been replaced under the same name. It now has the token's SHA-256 too.
A routine rotation keeps both tokens for a while, and fails no export that ends in that time.
