# N1802: a unique table lacked old events, with no mark

**Found by** a tester, which was a model. With the worker paused, unmarked answers lacked events for 10 s. After a paused writer it was 5 to 7 s.

**Cause.** A task stopped counting a record's wait once it had decoded it. A unique table shows it only after a commit and a seal.

**Fix.** The task counts until its commit. From there the router counts, in `SealWaits`, from when its last snapshot without the append was current. Rows that are set aside always mark.

**What failed.** We first had the task watch the inbox. It lagged for good, since writers follow only the timeline's outline, which has none.

**Test.** `LaggingTest.aUniqueTableLagsUntilItsRowsAreSealedEvenIfTheirWriterIsLost`.

The simulation forbade any mark in calm weather. But its calm seeds hide files from seals, and on remote storage three of them took over 2 s for a seal.
So a unique table's answer may now be marked there, if its commit has rows set aside or truly lacks an event of 2.5 s before. The check of other tables is unchanged.

**Cost.** With a `writer.commitMillis` of over about 2 s, a unique table's answers are marked for part of each period.
