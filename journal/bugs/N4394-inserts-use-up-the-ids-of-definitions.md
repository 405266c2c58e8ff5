# N4394: `INSERT`s can use up the ids that definitions need

**Found by** an independent tester (a model).

**How it shows.** 500,000 statements with ids took 295 s, at 1,700 a second. The replica then used 114 MB of heap, and a backup took 25 MB.
From then on every new id got 429, and `varve sql "DROP TABLE …"` waited without a word. At 200 statements a second that takes 42 minutes, and lasts for the rest of the week.

**Cause.** All statements of all callers share one book, and one that is refused or has nothing to do takes a place too. The JDBC driver and `varve sql` give each an id, and a swap needs one.
In 0.6.0, `INSERT`s stopped at 250,000 producers, but definitions went on.

**Open.** A book of their own for `INSERT`s would let one id stand for two statements, unless both books are searched. Exports share a book in the same way.

**Test.** `RequestRulesTest.aWeekOfInsertsLeavesRoomForADrop`, which is expected to fail.
