# N4001: a backfill whose first try met no quorum cut later

**Found by** an independent tester (a model).

**How it showed.** A request got 503 `NO_QUORUM`, and its repeat replaced rows that were acknowledged in between. `varve backfill` waited out an outage by itself, and replaced the events of that time.

**Cause.** Only the catalog knew of first tries.

**Fix.** The router keeps the id with the commit that it had seen, and logs that once it can. The command sends `firstTriedAt`. Such a cut is found late, and is refused if it would hide anything new.

**Cost.** A backfill of hours that are getting rows is refused if an election delays it by over a second. A program whose first try reached no router must send `firstTriedAt` itself, since nobody else can know of that try.

**Tests.** `RequestRulesTest.aFirstTryThatWasNeverLoggedCounts`, `aCutThatWasSlowToBeLoggedEndsIfRowsCameMeanwhile` and `FirstTriesTest`.
