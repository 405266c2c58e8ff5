# N4003: an interrupted `backfill` that was run again later replaced the rows that came since

**Found by** an independent tester (a model).

**How it showed.** The command was killed, and run again once its lock had lapsed. It exited with 0, and five rows from between the runs were gone.

**Cause.** Each run drew a new id, so only a lock that was still held tied it to the first.

**Fix.** `FirstTry` keeps the id and the commit from before the first run in the state folder, for local and lake files. `--again`, `varve unlock` and the end of a run let the next start anew.

**Tests.** `BackfillRerunsTest.aLaterRunReplacesNoRowThatCameSinceTheFirst`.
