# N4212: a replay stored null for Kafka's timestamp

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** The column was added after the record had been rejected.

**Cause.** A rejected record kept its timestamp only if the table had such a column.

**Fix.** It always keeps it.

**Cost.** A few bytes for each rejected record.

**Test.** `ChunkDecoderTest.aMisdatedEventIsNoProgressAndEveryRejectKeepsItsTimestamp`.
