# N4393: a late cut does not see an event that a unique table got again

**Found by** an independent tester (a model).

**How it shows.** A lock's lease lapsed, and a stored event was sent again and acknowledged. The repeat with the same `backfillId` got a new cut, and its replace removed the event. Under the first cut it stayed.

**Cause.** Without a cut, a seal keeps no spare. So `LateCutRules` finds nothing new in those hours.

**Open.** Each bucket would have to store the commit of its latest seal. Going by the whole table's would refuse backfills of quiet hours after every election.

**Test.** `InboxRulesTest.aCutThatIsGoneGetsNoSuccessorOnceAnEventHasComeAgain`, which is expected to fail.
