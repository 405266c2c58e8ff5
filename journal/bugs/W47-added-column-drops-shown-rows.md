# W47: shown rows vanished when a column was added and their writer died

**Found by** an independent tester, which was a model.

**How it showed.** 20 live records had `"bid": "n/a"`. The optional `long` column `bid` was added, and the writer was killed before its next commit. A query had shown 22 rows, and later ones showed 2, unmarked.

**Cause.** The fix of N322 took a new optional column for harmless. But such a column reads a field that was ignored before, so it can get a record rejected: by its type, or as a key in another case.

**Fix.** A new column goes the way of a new path. The router asks for a hand-over, and the catalog retires the tasks and refuses the change if rows are then owed.
The only changes of reading that leave tasks running are a column that stops being required, and another retention.

Before the upgrade is finalized the old rule holds. The router still asks for the hand-over, which commits the shown rows, but nothing refuses the change if that fails.

A shorter retention is not refused, as it is meant to take rows away. It did take more than it should, which is [N1320](N1320-horizon-passes-a-shown-row.md).

**Second fix.** That refusal broke a program that adds a column while its only writer is paused, which 0.4.0 allowed. A debt now keeps how many columns its table had, and the heir reads the owed records with just those.
They were all produced before the change, so null is right for them. The refusal remains for a debt whose end is not known, as after a reset.
It also remains while a running task has live rows. Without that, the simulation lost its quorum before the heir had caught up, and answers stayed partial.
We first kept one count for each debt, and a writer that was paused again before its commit still got the refusal.

We considered letting an heir store null wherever a new column does not fit. It cannot tell which columns are new without the same record in the catalog.

**Tests.** `HandOverTest.aShownRowOutlivesANewColumnThatItsRecordDoesNotFit` and `AddedColumnsTest`.

**Cost.** Adding a column restarts the table's tasks. Until the upgrade is finalized, it pauses the streams for 5 s instead.
