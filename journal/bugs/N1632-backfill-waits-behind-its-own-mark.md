# N1632: a backfill could not mend a unique table before the upgrade was finalized

**Found by** an independent tester, which was a model.

**How it showed.** A lost file had stopped a table's seals. The runbook's backfill failed with "The rows still wait to be checked for repeats", where that of 0.4.0 mended the table.

**Cause.** The fix of [L35](L35-repeated-backfill-in-another-order.md) sends an empty batch before the commit. Its answer waited for every earlier append, and only that commit could free those.

**Fix.** An empty batch falls only with its own producer's earlier ones, so it waits only for those. That changes no rule of the log, and so holds before finalizing too.

**Test.** `InboxRulesTest.aBatchWithoutRowsWaitsOnlyForItsOwnProducer`.
