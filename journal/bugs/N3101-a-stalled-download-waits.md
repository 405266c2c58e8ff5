# N3101: a stalled download waited for 20 s or more

**Cause.** A download was given time for its bytes at 256 KB a second, which is 72 s for a large segment. Only 20 s of silence ended it sooner. A query that needs the file waits for that same download.

**Fix.** The first try ends once it is far slower than the downloads before it, as [an upload's does](K19-spills-feed-lagging-merges.md). Later tries keep their time, so that a slow link still gets through.
A download that hangs in an outage may therefore still outlast it by 20 s, and so may a node's first.

**Test.** `S3FailureTest.aDownloadThatIsFarSlowerThanThoseBeforeIsSentAgain`.

**The marked test** of what is left is `S3DeadlinesTest.aSecondTryIsGivenUpByThatPaceToo`.
