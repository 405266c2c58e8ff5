# N1380: four more things that discarding an append got wrong

**Found by** listing what a unique table's commit changes, for [L33](L33-replayed-records-are-lost-with-their-file.md). An independent tester, which was a model, had suspected the first. Three showed in tests of the rules.

| After a lost file | Cause | Test in `InboxRulesTest` |
| --- | --- | --- |
| A repeat of one of a producer's latest 100 batches got 409. | Rewinding the producer forgot its earlier hashes. | `aProducersLatestHundredBatchesAreStillKnownAfterALoss` |
| A batch without rows had been acknowledged, and its number was taken back. | It did not wait for its producer's earlier batches. | `aBatchWithoutRowsFallsWithAnEarlierOne` |
| A partition's position lost the epoch and fingerprint that tell a log which has regrown. | The append kept only the offset. | `aStreamGoesBackToItsWholePositionAndOwesNoLiveRows` |
| The stream owed rows that no query had shown. This one was only read. | Its tasks ended after the offsets had gone back. | The same |

**Fix.** [One rule](../taking-appends-back.md) for all of them.

**Cost.** A batch without rows waits for the seals of the appends before it.
