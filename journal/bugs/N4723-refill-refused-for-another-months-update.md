# N4723: an update of another month stopped the refill of an erased hour

**Found by** an independent tester (a model).

**How it showed.** One `note` was corrected in another month. An hour was erased by its time, and a backfill with its notes redacted was refused.

**Cause.** A column is marked as restated for the whole table, so each erased row also left a digest without it.

**Fix.** The catalog leaves those digests out if no correction has changed the erased times, and no column was ever read otherwise.

**Cost.** None. A table from 0.6.0 keeps them, since its past is not known.

**Test.** `TombstonesTest.aCorrectionOfOtherTimesDoesNotStopTheRefillOfAnErasedHour`.
