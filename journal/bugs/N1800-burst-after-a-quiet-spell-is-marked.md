# N1800: a burst after a quiet spell marked a healthy stream

**Found by** a tester, which was a model. A producer committed 10,000 records every 8 s. Most commits marked answers as lagging for 1.5 s, though no event was over 0.5 s old.

**Cause.** The time for which a broker held a fetch counted as idle only if that one fetch reached the partitions' ends. That stood in for "the reply was not slow".

**Fix.** The hold always counts as idle, and ends when the task first needs memory for records. That is when the length of a large reply is read.
Only dropping the condition would have hidden a reply that waits for memory, for a slow link or for a schema.

**Tests.** `BacklogTest.norDoesABurstOfSeveralChunksAfterAQuietSpell` and `aReplyThatIsSlowToComeInIsNoQuietSpell`.
