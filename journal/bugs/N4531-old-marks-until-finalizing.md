# N4531: the marks of 0.5.0 apply until the upgrade is finalized

**Found by** a review of the journal and the manual, by a model.

**How it showed.** An answer lacks events that have waited for 6 s behind an open transaction, and has no mark. [A trial](../testing-ages.md) also saw it during a writer's restart.

**Cause.** Ages need every node to speak protocol 6. Until then a task must report its own lag, which misses the cases of N1560, N1702 and N1720.

**Not fixed.** No fix has been tried since that review. The marked test is `OlderMarksTest.eventsBehindAnOpenTransactionAreMarked`.
