# N4353: a tenant's cursor got all other Postgres clients refused

**Found by.** An independent tester (a model).

**How it showed.** Beside one cursor of one row, an admin's result of 5,000 numbers got 53000.

**Cause.** A catalog query's result was charged with all that the query had used. One holding of any size was admitted, and then counted against everybody.

**Fix.** A result counts its own rows. Holdings draw on [a share for each caller](../shares-of-budgets.md), and the one that is too large for it counts only against its owner.

**Cost.** While one such holding is open, a second gets 53000. All connections of a read token together get half of the budget, where each had a quarter.

**Test.** `CatalogQueryTest.aResultHoldsOnlyItsOwnRows` and `SessionPartsTest.oneCursorThatIsLargerThanTheBudgetLeavesRoomForOthers`
