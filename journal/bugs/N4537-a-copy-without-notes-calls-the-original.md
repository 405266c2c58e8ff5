# N4537: a copy of storage without notes calls the original's nodes

**Found by** a review of the journal and the manual, by a model.

**How it showed.** A node on such a copy asks at the address of the original's replica.

**Cause.** `Home.isHere` trusts storage that has no notes, so that a node with an outdated address can be upgraded. A clone that includes the replicas' disks leads with the original's sessions, which the test does not show. See [copies of storage](../copies-of-storage.md).

**Not fixed.** No fix has been tried since that review. The marked test is `LastKnownTimelineTest.norAnybodyThatACopyWithoutNotesNames`.
