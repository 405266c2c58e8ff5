# N4056: after a swap, a producer's values became null

**Found by** an independent tester (a model).

**How it showed.** A column was renamed, and the table rebuilt with `SELECT *` and swapped. Batches with the old field got 200, and null.

**Cause.** A query copies no `field`, and the swap moved the producers without comparing what the tables read.

**Fix.** A copy gets its original's fields and paths in the swap. Any difference that is left refuses it. See [the fates of a table's facts](../fates-of-a-tables-facts.md).

**Cost.** Some swaps get 409 until the two definitions agree.

**Test.** `SwapRulesTest.theCopyLearnsWhereItsColumnsAreReadFrom` and `anotherTableMustReadWhatProducersSend`.
