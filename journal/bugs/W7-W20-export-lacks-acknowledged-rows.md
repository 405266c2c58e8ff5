# W7 and W20: an export lacked acknowledged rows

**Found by** two independent testers, which were models. One exported while answers were marked stale (W7). The other began within 2 s of an
acknowledgement, when a router may serve an older snapshot unmarked (W20).

**Cause.** The export named no commit. Honouring the mark would have cured only W7.

**Fix.** It first asks for a commit that the leader confirms, and gives that as every query's `minCommit`, as does `load` when it looks for skipped
rows. The commands also wait out a stale table definition or list of locks, with which `load` could have dropped a new column.

**Tests.** `InterferenceTest.anExportTakesNoStaleAnswer` and `anExportHoldsRowsThatStoresHaveYetToLoad`. A longer pause of the stores did not
show W7, as the router then waits for them.

**Cost.** Without quorum, or while stores cannot load the commit, an export waits and then fails.
