# N4277: an erased key returns when a deleted stream is made again

**Found by** an independent tester (a model).

**How it showed.** A dimension table's stream was deleted, Kafka got a record of a key, and the key was erased. The stream was made again, and stored that record. The same record in another topic was dropped.

**Cause,** read from the code. In a topic that the table has read, `OlderRecords` goes by the committed offsets alone, though the erasure did not wait for that topic.

**Open.** `ErasedKeysRecordsTest.afterTheStreamWasDeletedAndMadeAgain` is expected to fail.
