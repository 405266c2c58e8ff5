# N4109: after a swap, a view could not be read at an earlier snapshot

**Found by** an independent tester (a model).

**How it showed.** New rates were swapped in. October's invoice, a view `AT SNAPSHOT 'october'`, then got 400.

**Cause.** A swap moves a view to the other table, which that snapshot holds only as a draft. The view had forgotten its earlier table, so it could only refuse.

**Fix.** A swap notes the earlier table and its columns in the view, if a snapshot holds it. At a snapshot, the view reads whichever of its tables had the name.

**Cost.** A view grows by one list of columns for each such table. Swaps from before the upgrade still get 400.

**Tests.** `DdlTest.aViewNeverTakesAnotherTableOfASnapshotForItsOwn`, which had required the refusal.
