# N4414: JDBC called a partial answer only stale

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** Without quorum and without the writer, a count fell from 110 to 10, with the catalog name `stale`.

**Cause.** `JdbcMeta` stops waiting for live rows once an answer is stale, and the name had one word.

**Fix.** The name lists its words, as in `stale,partial`. Refusing the answer was tried in an earlier release, and broke the promise that queries go on without quorum.

**Cost.** A program that compares the whole name with `stale` must look for that word in it.

**Test.** `KafkaStreamTest.jdbcWaitsForLiveRowsOrFailsUnlessQuorumIsLost`, which used to demand `stale` alone.
