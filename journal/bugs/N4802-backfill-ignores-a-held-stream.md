# N4802: a backfill that ignores a held stream replaces later events

**Found by** an independent tester (a model), who tested the fix of N4291.

**How it showed.** After a promotion, a backfill was refused with the advice to give `--ignore-streams`. With that option it waited until the stream was reset. It then also replaced 100 events that had come 10 s after its command began.

**Cause.** Such a cut lies at the end of what queries may have shown. A held stream owes all that Kafka has when it starts again, so the cut moved on with the wait.

**Fix.** `BackfillRules` refuses such a request while a stream of the table is held. A unique table owes no rows, and is exempt.

**Cost.** The request gets 409 where it waited, and must be sent again after the reset.

**Test.** `ShownBeforeARestoreTest.aBackfillCannotIgnoreAHeldStream`.
