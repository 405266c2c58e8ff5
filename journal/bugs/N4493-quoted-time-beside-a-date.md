# N4493: quoted text beside a date keeps its time and offset

**Found by.** An independent tester (a model).

**How it showed.** In Berlin, `__time::date = '2027-01-05T00:00:00.000Z'` matches no row, although the same text as a parameter does. Drivers that paste values into the statement send this.
Beside a result of `AT TIME ZONE`, an offset likewise counts, while Postgres drops it.

**Cause.** The fix for N4152 reads parameters and casts by Postgres's rules. A bare literal is still read as an instant, as in 0.6.0.

**Still open.** The same statement over HTTP must keep its answer, and the binder does not know which protocol a statement came by.

**Test.** `PostgresTest.quotedTextBesideADateIsADate`
