# N4436: each length of an `IN` list is a shape of its own

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** One query filled 14 of the 20 rows of the Costs page.

**Cause.** A shape has one `?` for each literal.

**Still open.** No fix has been tried.

**Test.** `QueryLogTest.listsOfAnyLengthAreOneShape`
