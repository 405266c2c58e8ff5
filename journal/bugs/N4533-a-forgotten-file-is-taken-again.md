# N4533: a lake append takes a forgotten file again

**Found by** a review of the journal and the manual, by a model.

**How it showed.** After 500,000 later files, the catalog no longer finds the job that took a file. An append then doubles its rows.

**Cause.** `TakenFileRules` bounds its memory by forgetting, and keeps no sign of what it forgot. Release 0.5.0 kept no record of files at all, which the test does not show.

**Not fixed.** No fix has been tried since that review. The marked test is `LakeRulesTest.aFileIsKnownHoweverManyOthersFollow`.
