# N4214: an unquoted date beside a sum deleted every row

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `DELETE ... WHERE EXTRACT(EPOCH FROM __time) + seconds >= 20270107` emptied the table.

**Cause.** The guard finds a number's unit by computing it for two times, and gave up if another column was left.

**Fix.** It leaves out a column that is added to the time, or that stands beside it in a `COALESCE`. Setting every column to 0 would refuse `TIMESTAMP_TO_MILLIS(__time) - started > 5000`, which is sound.

**Test.** `SlipsTest.aWriteRefusesANumberThatIsNoLikelyTime`.
