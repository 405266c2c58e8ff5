# L40: a local backfill committed a file that was emptied after its check

**Found by** an independent tester, which was a model. It began to write one of 200 files anew once the command had its lock, and 100 rows were lost.

**Cause.** The guards judged a first reading of the files, and the upload read them again.

**Fix.** `FileStamps` notes each file's size, time and inode before the check, and compares them just before the commit, as a lake backfill does.

**Test.** `FileStampsTest`. **Cost.** Two more looks at each file. One that is only touched meanwhile fails the backfill too.
