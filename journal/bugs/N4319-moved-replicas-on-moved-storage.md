# N4319: a node cannot find replicas that were all moved, on storage that was moved (open)

**Found by** an independent tester (a model), on 0.6.0. The node takes the storage for a copy, follows no move, and never becomes ready.

**Cause.** `Home` trusts storage that has a note for its location and one of the node's configured replicas. At a new location only the present addresses get notes.

**What failed.** Accepting a note for a moved address would make a copy at the same location, with replicas of its own, call the original's. A move should record the address that it replaces, so that a leader can note that too. That has not been tried.

**Test.** `LastKnownTimelineTest.followsMovesOnStorageThatWasMovedAfterEveryReplica`, marked.
