# N1382: one lost file stops all of a unique table's ingestion

**Found by** the feature's author. The manual of 0.4.0 described it.

**How it showed.** After object storage had lost a sealed file, one new row of its bucket stopped every append and stream of the table.

**Cause.** That row could not be checked for repeats, and seals take appends in order.

**Fix.** The sealer confirms the loss, and [closes the bucket](../unique-tables.md#a-lost-file) until the file is back or replaced.

**Tests.** `UniqueTablesTest.aLostFileClosesOnlyItsHourUntilItIsBackOrReplaced`, and in `InboxRulesTest`, `aLostFileClosesOnlyItsBucketUntilThatIsReplaced` and `recordsThatMayBeOfAClosedBucketDoNotExpire`. None was run without the fix.

**Cost.** The operator must replay the records that streams have rejected meanwhile. Closing takes back the streams' unsealed rows, which Kafka must still have. Each row's time gets one more test. The fix needs version 5 of the rules.
