# N1424: an S3 key with a control character got a false error

**Found by** an independent tester, which was a model. Its backfill failed, and said that the file was changed or deleted.

**Cause.** A listing is XML, which cannot hold that character, so the server put another in its place.

**Fix.** The error names the cause, and asks for another name.

**What failed.** Asking for listings in URL encoding gave the right keys. But SeaweedFS then listed only 1,000 of 1,002 such files, with no error. A backfill would have lost rows.

**Test.** `LakeLocationsTest.aBucketKeepsTheContract`. **Cost.** None.
