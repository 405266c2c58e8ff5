# N4156: a message that failed kept its SET

**Found by.** An independent tester (a model).

**How it showed.** After `SET varve.snapshot ...; SELECT ...; RESET ...` had failed, the connection went on reading the snapshot.

**Cause.** Only a `BEGIN` made a transaction.

**Fix.** There is always one, which ends with the message or at the Sync. Rolling back restores the settings, and closes the cursors that were declared since.

**Cost.** None.

**Test.** `PostgresTest.aMessageThatFailsIsRolledBackWhole`
