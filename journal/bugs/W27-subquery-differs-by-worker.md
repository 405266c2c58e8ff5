# W27: a subquery has a different value on each worker

**Found by** an independent tester, which was a model.

**How it showed.** One `APPROX_QUANTILE` in a `REPLACE` stored two values.

**Cause.** Each helper ran the statement's parts again, and the sketch is random.

**Fix.** A job whose parts were run is not shared. Sharing only "repeatable" parts was rejected: sums of doubles, limits without an order and windows
with ties can differ too, and a list of them would be wrong some day.

**Test.** `JobsTest.aSubqueryIsRunOnceHoweverManyWorkersThereAre`.

**Cost.** A `REPLACE` with a join or a subquery uses one worker's threads, however many workers there are. Sending helpers the finished plan would win
that back.
