# N4318: a promotion undoes a completed erasure

**Found by** an independent tester (a model), on 0.6.0. The follower is down, an erasure succeeds, and a promotion without `--from` has the person again.

**Cause.** The original does not know that it has a standby, since a follower only reads it. With `--from` the standby now always catches up, so only a promotion without it is affected.

**Fix.** A follower notes its standby's commit in the original's `meta/standbys/`, and an erasure waits for each note as it does for a store. A follower that may not write there goes on, since a standby that stops is worse. It marks the standby instead, and `promote` then needs `--from` or `--accept-loss`.
Refusing every promotion without `--from` would have been simpler, but would only have moved the loss behind an option.

**Cost.** An erasure takes up to one round longer, and waits while a follower is down. A round makes one more read and one write in the original. The note of a standby that is given up must be deleted by hand.

**Test.** `StandbyTest.aCompletedErasureDoesNotComeBackWithAPromotion`, and `oneThatNoErasureWaitsForIsPromotedOnlyIfThatIsAccepted`.
