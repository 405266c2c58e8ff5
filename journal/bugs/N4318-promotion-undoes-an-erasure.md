# N4318: a promotion undoes a completed erasure (open)

**Found by** an independent tester (a model), on 0.6.0. The follower is down, an erasure succeeds, and a promotion without `--from` has the person again.

**Cause.** The original does not know that it has a standby, since a follower only reads it. With `--from` the standby now always catches up, so only a promotion without it is affected.

**What a fix needs.** A follower must register in the original, and an erasure wait for it as for a store. That has not been tried.

**Test.** `StandbyTest.aCompletedErasureDoesNotComeBackWithAPromotion`, marked.
