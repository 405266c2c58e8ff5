# N4493: quoted text beside a date keeps its time and offset

**Found by.** An independent tester (a model).

**How it showed.** In Berlin, `__time::date = '2027-01-05T00:00:00.000Z'` matches no row, although the same text as a parameter does. Drivers that paste values into the statement send this.
Beside a result of `AT TIME ZONE`, an offset likewise counts, while Postgres drops it.

**Cause.** The fix for N4152 reads parameters and casts by Postgres's rules. A bare literal is still read as an instant, as in 0.6.0.

**Fix.** In [a mode of the binder](../postgres-meanings.md), quoted text loses its offset beside times without a zone, and its time of day beside dates. The same statement over HTTP keeps its answer.

**Test.** `PostgresTest.quotedTextBesideADateIsADate`
