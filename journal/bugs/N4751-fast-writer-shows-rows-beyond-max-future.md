# N4751: a writer with a fast clock shows rows that its successor rejects

**Open.** Found by a model that read the code while it fixed N4251.

**Cause.** A writer whose clock is fast takes records that are beyond `maxFuture`. If it is lost before it commits them, a successor with the right time rejects them. They are kept as rejected records, and answers say so.

**What a fix needs.** A task's cut would have to carry the time that it went by. Metadata's clock alone will not do, since it lags after an outage.

**Test.** `SlowHeirTest.anHeirTakesARowThatAFastPredecessorHasShown`.
