# K1: a gap in the stored log loses acknowledged commits

**Found by** the developers, and listed as a known issue. An independent tester, which was a model, showed the first form on real processes.

**How it showed.** Over 64 MiB of entries waited through an outage of storage. A later restore kept 100 of 600 rows, and exited with 0.

**Cause.** A mark carried whichever entries the leader still had. It lacked those that it had dropped for their size, and those that it had only inside a snapshot.

**Fix.** Before each mark, the leader checks that its entries lead from the last mark's commit to its own. If not, it uploads the whole state to `meta/log/`,
and the mark carries that object's name. It does the same after a damaged mark, and after one of an earlier release.

**Tests.** `WitnessTest.aMarkWhoseEntriesLeaveAGapCarriesTheWholeState`. `RestoreModelTest` has the second form: a replica restarts from a snapshot with an entry
that no mark covers.

**Not taken.** An ordinary backup would count before its commit is acknowledged, and a rollback may still give that number to another entry.

**Cost.** In those cases, and once after an upgrade, commits wait for an upload of the catalog.
