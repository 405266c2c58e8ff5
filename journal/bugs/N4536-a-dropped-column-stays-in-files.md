# N4536: a dropped column's values stay in files

**Found by** a review of the journal and the manual, by a model.

**How it showed.** Five minutes after a drop, beside an idle worker, the table's file still has the values.

**Cause.** A drop changes only the definition, and starts no rewrite. A file that no merge takes keeps them for ever.

**Not fixed.** No fix has been tried since that review. The marked test is `TombstonesTest.aDroppedColumnsValuesLeaveTheFiles`.
