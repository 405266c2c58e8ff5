# N4825: an `UPDATE` puts back one of two erased values

**Found by** an independent tester (a model), on real processes.

**How it showed.** A final `UPDATE` cleared two columns of a row. An `UPDATE ... FROM` an older table then gave one of them its value again.

**Cause.** One digest covers all the columns that the erasure changed, so it fits only if all are put back.

**Still open.** A digest for each column would take more of the cluster's room for tombstones. `TombstonesTest.anUpdateDoesNotPutOneOfTwoErasedValuesBack` shows it.
