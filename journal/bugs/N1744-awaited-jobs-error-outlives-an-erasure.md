# N1744: the error of a job that an erasure waited for kept the value

**Found by** an independent tester, which was a model.

**Cause.** An erasure takes errors out of the catalog at its commit, and then waits for earlier jobs. One of those failed later, with an error that quoted its own statement.

**Fix.** The worker erases such an error itself. Doing that in the catalog would have been too late, since the command is in the log by then.

**Two mistakes.** The first version put the error's code before the usual words, which the simulation did not know. It also looked at whatever timeline the worker had, and CI showed
that a job can fail before that shows its own claim. The worker now waits for that timeline.

**Test.** `ErasedSourcesTest.aJobThatAnErasureWaitsForQuotesNothingInItsError`.

**Cost.** To learn why such a job failed, it must be submitted again.
