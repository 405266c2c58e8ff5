# L26: a job with UNNEST succeeds with rows missing

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A `REPLACE` that built a long string for each element of 1,500 arrays wrote 447,648 rows of 448,500, and succeeded. An export did the same.

**Cause.** When its strings are too long at once, `RowMapping` halves its step, and went on after the last input row that had given output. That assumed one output for each row.
`UNNEST` hands on its rows in the middle of an array, so the rest of that array was skipped.

**Fix.** It goes on at that row, and leaves out as many of its outputs as it has written. Holding back a row's outputs until the row is done was rejected,
since several `UNNEST`s make more of one row than fits in memory.

**The same mistake elsewhere.** A spill also assumed one output for each row: see [W63](W63-spill-unnests-twice.md). A grouped step writes nothing until it has succeeded.

**Test.** `RetriedStepsTest` forces a failure after each piece of output, and a second one during the retry.

**Cost.** One input row is computed again in each retry.
