# N4209: a row that a `DELETE` had taken first got no tombstone

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** An account was closed with a `DELETE`, and then erased. Its event was stored again, and the erasure had destroyed the undo.

**Cause.** The job searched only the table's present rows.

**Fix.** It also searches the segments that corrections have hidden. [N3003](N3003-erasure-beside-a-lagging-stream.md) had ruled that out, since a unique table's identity may live on in a row that the statement spares. Such an earlier row is therefore known by all its values.
As a side effect, a row that was corrected within `undoFor` is known by its earlier values for certain.

**Cost.** An erasure reads the undo history too. A lost file there fails it, unless it has `acceptLoss`. Once `undoFor` has passed, nothing is left to digest.

**Test.** `TombstonesTest.aRowThatACorrectionHadTakenGetsATombstoneToo`, and `RandomErasuresTest`.
