# N4724: a closed period refuses an erasure of later times (open)

**Found by** an independent tester (a model).

**How it showed.** A final `DELETE` whose filter kept to open times got 409 without `reopen`.

**Cause.** An erasure ends the undo of all times, and moves any segment that shares an object with erased rows. The catalog cannot tell such a move from a change of a closed bucket.

**What a fix needs.** A commit that tells moved segments from edited ones, and a history that is ended only for some times.

**Test.** `ClosingRulesTest.anErasureOfOpenTimesNeedsNoReopening`, marked as a known bug.
