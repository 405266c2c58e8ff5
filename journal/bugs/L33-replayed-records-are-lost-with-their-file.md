# L33: replayed records are lost with their unsealed file

**Found by** an independent tester, which was a model.

**How it showed.** Twenty rejected records were replayed into a unique table, and object storage lost the new file before its seal. The replay got 503. Sent again, it found no record, and the table had no row of them.

**Cause.** The commit that put the rows into the inbox also dropped the records, and discarding the append did not bring them back.

**Fix.** The records stay until the seal. [The design](../taking-appends-back.md) has the other options.

**Tests.** `InboxRulesTest.replayedRecordsAreKeptUntilTheirRowsAreSealed`, and `SimulationTest.everyPromiseHoldsWhileUnsealedRowsAreLostResetAndReplayed`.

**Cost.** A second replay of the same records gets 503 while the first waits for its seal. The fix needs version 5 of the rules.
