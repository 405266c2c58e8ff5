# E16: a delayed mark outlives an erasure

**Found by** an independent tester, which was a model.

**How it showed.** S3 carried out the put of a witness mark 20 s late, after its retry had been stored, archived and deleted. An erasure then succeeded while that mark still quoted the value.

**Cause.** A leader deleted only the marks that it remembered, and listed the others once, at its election.

**Fix.** Before it confirms an erasure, the leader lists the marks. It deletes each one that the oldest backup covers, if its successor is gone or a minute old.

**Test.** The second case of `ReaperTest.anErasureOutlastsWhatTheStoredLogQuotes` puts the marks back, and fails without that step.

**Cost.** One more reading of the marks for each erasure.
