# C28: corrections stop all appends to a unique table

**Found by** an independent tester, which was a model.

**How it showed.** Three `UPDATE`s a second on an old day made every append wait 30 s and get 503. The status showed nothing.

**Cause.** A seal was refused after any change to its table, so one that took longer than the gap between two corrections never committed.

**Fix.** A seal is refused only for a change to its own buckets. It then reserves them, and no job starts there until it has committed or keeps failing.
The catalog also reports a table from whose inbox nothing has moved for 20 s, whatever the cause. `InboxRulesTest.aTableWhoseRowsAreNotSealedSaysSo` tests that.

Checking only the buckets left the same hang for corrections of the current hour. Probing only what has changed shortens the race, but slow storage can still lose it every time.
Holding back commits instead of claims would have needed a new wait in every kind of job. A reservation with a time limit fails just when seals are slow.

**Tests.** `InboxRulesTest.aSealIgnoresJobsOnOtherBuckets` and `aSealThatWasOvertakenGoesBeforeNewJobsUnlessItFails`.
`retentionVoidsAProbe` had required the bug, since its retention step emptied another hour. It now empties the seal's own.

On processes that shared two cores, with 200 ms added to each request to S3, the seal's own hour was updated and deleted from without a pause. Twelve batches of 200,000 rows each got 200 within 3.4 s, and the count was exact.

**Cost.** A correction may wait for one seal. The fix needs version 5 of the rules.
