# N1381: corrections use up a load's attempts

**Found by** the simulation, with seeds 1688850781265963 and 1688850781261943. An independent tester, which was a model, had suspected it.

**How it showed.** A unique table seemed not to resume after faults. In fact a load had failed, so its rows never came.

**Cause.** A load starts again if one of its buckets gets a new version while it looks for repeats. Each such start took one of its ten attempts, and faults of storage took the others.

**Fix.** Versions count only from the round in which the load first reads the table. From its second attempt on, it lets running jobs on its buckets end first, and no others start there until it has committed.
So corrections cost it at most one attempt. Not counting those attempts would only have turned the failure into a hang.

**Test.** `InboxRulesTest.aLoadThatStartsAgainGoesBeforeNewJobsAndAfterRunningOnes`. Both seeds passed with the fix, but any change to the cluster's messages changes what a seed does.

**Cost.** Corrections of those buckets wait while such a load looks for repeats. The fix needs version 5 of the rules.
