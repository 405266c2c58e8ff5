# N4277: an erased key returns when a deleted stream is made again

**Found by** an independent tester (a model).

**How it showed.** A dimension table's stream was deleted, Kafka got a record of a key, and the key was erased. The stream was made again, and stored that record. The same record in another topic was dropped.

**Cause,** read from the code. In a topic that the table has read, `OlderRecords` goes by the committed offsets alone, though the erasure did not wait for that topic.

**Fix.** A key's tombstone notes the topics that no stream was keeping up with when the erasure committed: deleted, failed, stalled or with a backlog. There, a record's time in Kafka decides beyond the committed offsets.

**Cost.** In such a topic, a later record of an erased key is dropped too if its producer gives it a time before the erasure. That is why times do not count in all topics.

**Test.** `ErasedKeysRecordsTest.afterTheStreamWasDeletedAndMadeAgain` failed before.
