# N4394: `INSERT`s can use up the ids that definitions need

**Found by** an independent tester (a model).

**How it showed.** 500,000 statements with ids took 295 s, at 1,700 a second. The replica then used 114 MB of heap, and a backup took 25 MB.
From then on every new id got 429, and `varve sql "DROP TABLE …"` waited without a word. At 200 statements a second that takes 42 minutes, and lasts for the rest of the week.

**Cause.** All statements of all callers shared one book, and one that is refused or has nothing to do takes a place too. The JDBC driver and `varve sql` give each an id, and a swap needs one.
In 0.6.0, `INSERT`s stopped at 250,000 producers, but definitions went on.

**Fixed in part.** `INSERT`s have a book of their own, so they cannot stop definitions and swaps, nor be stopped by them. A new id is looked up in both books, so it still stands for one statement. A replica may hold one more book.

**Open.** 500,000 definitions in a week still stop further definitions with ids, and so it is among `INSERT`s and among exports. These remedies were weighed, and not built.

| Option | Verdict |
| --- | --- |
| Keep no record of a statement with nothing to do. | The repeat of a `DROP TABLE IF EXISTS` would again drop the table that was made next. |
| A book for each caller. | Memory has no bound then, and a cluster without tokens has one caller. |
| Remember the ids that the driver and `varve sql` make for only an hour. | The best next step. Their hidden retries must first get a deadline that the router can check, or a paused client would write twice. |

**Tests.** `RequestRulesTest.aWeekOfInsertsLeavesRoomForADrop` and `anInsertAndADefinitionCannotShareAnId`. `aWeekOfDefinitionsLeavesRoomForADrop` is expected to fail.
