# N1006: a lost file of unsealed rows has its bad records rejected twice

**Found by** an independent tester, which was a model.

**How it showed.** A stream read its rows again after their file was lost, and gave `rejected` 5 for 3 bad records. The rows were exact.

**Cause.** Rejected records are counted and kept when their append commits, and not when it is sealed. Discarding the append rewinds only its offsets.

**Fix.** An append notes its streams' counts before it. Users get those, and only the files from before it. [Taking it back](../taking-appends-back.md) restores the counts and drops the later files. `filtered` had the same bug.

**Test.** `InboxRulesTest.aRecordThatIsReadAgainIsRejectedOnce`.

**Cost.** A unique table lists a rejected record only once the rows around it are sealed. The fix needs version 5 of the rules.
