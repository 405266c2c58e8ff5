# N4206: a stream skipped an added partition's expired records

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** 60 of 100 records expired while no writer ran. The stream went on with no error.

**Cause.** A partition that appeared in a known topic began at its earliest offset.

**Fix.** It begins at 0, and so stops as any other partition does whose records have expired.

**Cost.** It needs a reset to go on.

**Test.** `StreamRacesTest.anAddedPartitionStopsIfItsFirstRecordsExpiredUnread`.
