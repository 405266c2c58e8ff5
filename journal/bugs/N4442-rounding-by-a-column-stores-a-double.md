# N4442: a quotient that is rounded to a column's digits is stored as a double

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `CREATE TABLE AS` and exports of `ROUND(amount / 3, digits)` made a `DOUBLE`. Queries stayed exact.

**Cause.** A decimal's scale is part of its type, and is not known here.

**Still open.** No fix has been tried.

**Test.** `DdlTest.anAmountThatIsRoundedToItsCurrencysDigitsIsStoredExactly`
