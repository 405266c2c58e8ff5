# N3102: a day that could not be archived was only logged

**Cause.** If a sum overflows or is NaN, a day's rollup lacks that layer, and retention rightly keeps the rows. Only the worker's log said so, once.

**Fix.** The timeline already shows it: a rollup that was built for an archive lacks a lasting layer. The status names those days, so no node has to remember them.
A day whose builds keep failing for another reason is still only logged.

**Test.** `StuckDaysTest`.

**The marked test** of what is left is `StuckDaysTest.andOneWhoseBuildsKeepFailing`.
