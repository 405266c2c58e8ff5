# N48: `load` could still count rows twice

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** In two ways, both with exit 0. A load into a stand-in table that failed at its first row wiped the real table's record. And a mended file that was skipped under a new path loaded again in full once it grew.

**Cause.** A record counted only once it had a batch, and a new attempt with the same bytes overwrote it.

**Fix.** Every run writes down the path's bytes first, and no attempt erases another. A run asks its table about all the bytes that the path has held. A second attempt with the
same bytes leaves a receipt, an empty batch from a producer of its own, so that each table finds its own record.

A record also vouched for a batch that the cluster had refused, so the next run skipped it. A batch that the table has and the record lacks is now compared by the cluster before it is noted.

**Tried first.** Telling records apart by the table's id. Undoing a drop gives a new id, so the stand-in's record won, and the load could not be finished.

**Tests.** In `LoadRerunsTest`: `aTryOnAStandIn…`, `aFileThatWasFixedOnTheWay…` and `aBatchThatTheClusterRefused…`.

**Cost.** One more question for each file, and a commit for each receipt.
