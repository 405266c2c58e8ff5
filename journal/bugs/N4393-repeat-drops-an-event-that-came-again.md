# N4393: a late cut does not see an event that a unique table got again

**Found by** an independent tester (a model).

**How it showed.** A lock's lease lapsed, and a stored event was sent again and acknowledged. The repeat with the same `backfillId` got a new cut, and its replace removed the event. Under the first cut it stayed.

**Cause.** Without a cut, a seal keeps no spare. So `LateCutRules` finds nothing new in those hours.

**Fix.** The catalog remembers, for each bucket, the latest seal that dropped a repeat. A late cut counts that as a new row.

**Cost.** One bounded memory more in the catalog.

**Test.** `InboxRulesTest.aCutThatIsGoneGetsNoSuccessorOnceAnEventHasComeAgain` failed before.
