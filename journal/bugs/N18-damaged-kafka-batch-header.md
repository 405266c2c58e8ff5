# N18: damage to a Kafka batch's header stalls a stream silently, or skips records

**Found by** an independent tester, which was a model.

**How it showed.** After one flipped bit in a batch's length, a stream stayed at 10 of 50 and said `running`. One in its first offset skipped records.

**Cause.** Kafka's checksum covers neither field. A reply with no whole batch was taken for one that other partitions had filled, and any gap for compaction.

**Fix.** A partition that is owed a batch and gets none for 5 seconds stalls the stream, with its offset, while the others go on. Batches whose offsets overlap
are damage, and a batch after a gap is compared with the next one before it is read.

**Left.** A damaged offset is missed if the neighbour that it overlaps is in another reply, or if it lands in a gap that compaction left.

**Tests.** `WithheldTest`, and `FetchedLogTest.aBatchWithADamagedFirstOffsetIsNeverPassed`.

**Cost.** One more header is parsed for each partition of a reply, and for each gap.

A later tester showed that an overlap inside one reply is not held either. With a first offset lowered from 20 to 4, the stream stalls for a moment, and then
skips the batch as a gap. `KafkaSource.disconnect` forgets the damage, where the partition should stay stopped. That is open.
