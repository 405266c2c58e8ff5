# N4202: erasing one person destroyed everyone's rejected records

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** 50 events of one customer were rejected for `maxFuture`. After another customer's erasure, a replay stored none.

**Cause.** A rejected record may quote the erased person, and nothing tells whose it is. So the commit dropped them all.

**Fix.** The erasure is refused while the table has rejected records, unless it has `acceptLoss`. The router gives 409 at once. The commit checks again, for records that came meanwhile and those of deleted streams.
Sifting the records by the statement cannot work, since many were rejected because they cannot be read.

**Cost.** A table whose stream always rejects a few records needs `acceptLoss` for each erasure.

**Test.** `ErasureRulesTest.evenADeletedStreamsRejectedRecordsGoButOnlyWithConsent`.
