# W6: a file that was fixed between two runs loaded again in full

**Found by** an independent tester, which was a model. After a bad row, a fix and a second run, the same bytes under another path, or without the
state folder, were added once more.

**Cause.** The producers keep the name of the first attempt's bytes, so the cluster had no trace of the bytes that were in fact loaded.

**Fix.** A run that goes on with other bytes sends one empty batch before its first, and one after its last, from a producer named after those
bytes. A run with no record asks for that producer. It skips the file if both are there, and refuses it if only the first is.

**Rejected.** Naming producers after the first batch would join different files that start alike, and miss what releases have loaded. Moving
the load to new producers would let a late request of the old ones add its rows again.

**Test.** `LoadRerunsTest.aFileThatWasFixedOnTheWayCountsOnceUnderAnotherPath`.

**Cost.** One more request for each file. A fixed file that an earlier release finished has no such trace.
