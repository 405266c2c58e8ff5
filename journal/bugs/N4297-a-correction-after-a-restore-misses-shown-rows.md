# N4297: a correction just after going back or a promotion misses rows that queries had shown

Found by an independent tester (a model).

**How it showed.** A stream was quiet at a backup, and then committed 1,500,000 events. Just after going back, a `DELETE` of half of them succeeded, and deleted none. After a promotion it left 401,000 in one run, and 717,000 in another.

**Cause.** [The protocol](../../docs/protocol.md#shown-rows) says that a restore makes the mark of shown rows unknown, so that corrections wait. But `Catalog.reincarnate` only ends the tasks, and that raises the mark only for those with pending origins in the restored state. The history that is given up may have shown any record of any stream.

**Fix.** Under rules 7, a restore makes the mark unknown for every running stream.

**Cost.** After any restore, a table's answers are partial until its streams have read to Kafka's end, also if they were quiet.
Its corrections wait as long, so a stream whose topic is gone holds them up, even after a restore that lost nothing.

**Test.** `ShownBeforeARestoreTest.aCorrectionWaitsForAStreamThatWasQuietAtTheBackup`.
