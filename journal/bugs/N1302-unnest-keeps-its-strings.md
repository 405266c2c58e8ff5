# N1302: UNNEST keeps every string that it has passed on

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A `COUNT` of a long string that was built for each element got 413, though the manual lets `UNNEST` run over any number of rows.

**Cause.** A scan forgets its strings only between batches of input, and one such batch may become millions of rows.

**Fix.** `Repeater` forgets the strings that were made since it began a batch, once they take 4 MiB. Those of the input rows keep their ids.

**Test.** `NestedSqlTest.theStringsMadeForElementsNeedNotFitInMemoryTogether`.

**Cost.** None.
