# N1304: sketches of one decimal type do not meet beside a large number

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `THETA_SKETCH_INTERSECT(DS_THETA(d), DS_THETA(d + 0))` got 400 once another output of the query overflowed a long.

**Cause.** The query is then bound again with its computed decimals as text. The stored one stayed a long, so the two sketches hashed different things, and were rightly kept apart.

**Fix.** In that second binding, `DS_THETA` takes every decimal with a fraction as text. Whole numbers stay as they were, so that they still meet a `BIGINT`.

**Test.** `ExactTypesTest.sketchesOfDecimalsMeetAlsoBesideANumberPastALong`.

**Cost.** Such a query no longer reads a projection's sketch of that column.
