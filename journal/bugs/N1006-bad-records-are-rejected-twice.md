# N1006: a lost file of unsealed rows has its bad records rejected twice

**Found by** an independent tester, which was a model.

**How it showed.** A stream read its rows again after their file was lost, and gave `rejected` 5 for 3 bad records. The rows were exact.

**Cause.** Rejected records are counted and kept when their append commits, and not when it is sealed. Discarding the append rewinds only its offsets.

**Fix.** None yet. An append would have to hold its rejected records until its seal.

**Test.** `InboxRulesTest.aRecordThatIsReadAgainIsRejectedOnce`, marked `@KnownBug`.

**Cost.** Replaying both copies adds one row, since the table is unique.
