# N4060: a unique table's append took a changed file

**Found by** an independent tester (a model).

**How it showed.** An event whose key was corrected counted twice, and a corrected amount was dropped.

**Cause.** `allowChanged` was on by default for such tables, which is right only for a file that grows.

**Fix.** It is off for all tables.

**Cost.** A schedule of growing files must give it.

**Test.** `TakenFilesOnClusterTest.aUniqueTableIsRefusedAChangedFileToo`.
