# N4279: a repeated backfill waits for records that came after its cut

**Found by** an independent tester (a model).

**How it showed.** A quota kept a stream about 40 s behind. A backfill got 503, and was repeated with its `requestId`. Every repeat got 503 too, also once the stream had committed twice as far as the cut.

**Cause,** read from the code. Each try of `UnreadRecords.Wait` asks Kafka for its ends anew and waits for those, though the arrival keeps the first try's.

**Fix.** A try waits for the ends that its arrival has, and for none once the cut is filled.

**Cost.** None.

**Test.** `OpenTransactionCutTest.aRepeatWaitsOnlyForItsCutAndIsRefusedIfThatHasALaterTransactionBeforeIt`. Its earlier form, which needed no second producer, failed before.
