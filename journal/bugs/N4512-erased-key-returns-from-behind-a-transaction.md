# N4512: an erased key returns from behind an open transaction

**Found by** an independent tester (a model), in the fix of [N4277](N4277-erased-key-returns-with-its-stream.md). Release 0.6.0 has the fault too.

**How it showed.** A hung transaction held up a dimension table's stream, with a record of a key behind it. The key was erased with `"caughtUp": false`, as a refusal advises. Once the transaction had ended, the key was back.

**Cause.** A record's time counted only in a topic whose stream had an error, a backlog or no writer. A stream that waits for a transaction has none of these.

**Fix.** If the erasure did not wait for the streams, times count in all of the table's topics.

**Cost.** After such an erasure, a later record of the key is dropped too if its producer gives it a time before the erasure.

**Test.** `ErasedKeysRecordsTest.afterAnErasureThatDidNotWaitForTheStream` failed before. The other tests' erasures now say that they wait, as a user's do by default.
