# N4161: a write was misjudged by the message after it

**Found by.** An independent tester (a model).

**How it showed.** A pipeline failed with 42000, though its flushed `INSERT` was stored. A lone `INSERT` was refused if a Close came before the Sync.

**Cause.** A Flush counted as the end of the batch, and a Close as another statement.

**Fix.** A Close waits behind the write. After a flushed write, any failure before the Sync is 40003, and says that the write stays. So is a `BEGIN` or a `ROLLBACK`. Refusing a write before a Flush would have been stricter, but drivers send one after a lone statement too.

**Cost.** Such a pipeline is still stored in part.

**Test.** `PostgresTest.aWriteMayBeClosedOrFlushedButIsNeverSaidToBeRolledBack`
