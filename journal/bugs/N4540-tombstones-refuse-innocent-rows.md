# N4540: tombstones refuse innocent rows

**Found by** a review of the journal and the manual, by a model.

**How it showed.** A backfill fails on a stranger's row that has an erased row's time and the values that the erasure read. An hour that was backfilled and then erased as a whole cannot be refilled with the same times.

**Cause.** The looser digest of [N3000](N3000-erased-rows-with-other-values.md) fits such rows too, and a file has no offsets to show that they are new.

**Not fixed.** No fix has been tried since that review. The marked tests are `TombstonesTest.aBackfillTakesAStrangersRowThatResemblesAnErasedOne` and `anHourThatWasBackfilledAndErasedAsAWholeCanBeRefilled`.
