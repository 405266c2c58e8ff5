# B28: after four bad records, a new schema was not waited for

**Found by** an independent tester, which was a model.

**How it showed.** Four junk records began with a zero. Within a minute, a registry that lagged 200 ms got thousands of good records rejected.

**Cause.** After a few misses no id was waited for, so that junk could not cost every fetch 3 s.

**Fix.** Every likely id is waited for. The 3 s count from when the task learned that the log reached past the record, so a backlog is waited for only once, and junk cannot make a stream fall further and further behind.
An id is also likely if it is near one that the registry has served.

**Second fix.** A task's first id from 2^24 on was taken for junk with no wait, and after some junk it was not even asked for. Until the registry has served an id, one that over a quarter of a fetch's records have is now likely too.
Waiting for every id was ruled out, since unframed records spell a new one each.

**Test.** `SchemaRegistryTest.aNewSchemaIsWaitedForAlsoAfterBytesThatAreNoIds` and `aLargeFirstIdIsWaitedForToo`.

**Cost.** Junk that keeps spelling new likely ids delays a stream's rows by some seconds.
