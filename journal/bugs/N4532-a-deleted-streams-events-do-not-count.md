# N4532: a deleted stream's unread events do not count

**Found by** a review of the journal and the manual, by a model.

**How it showed.** [A trial](../testing-ages.md) deleted a stream that was behind, and its table's answers became young and unmarked.

**Cause.** An answer's age comes from the streams that its table has. Nothing tells a stream that is gone for good from one that is about to be created again.

**Not fixed.** No fix has been tried since that review. The marked test is `LaggingTest.theMarkOutlivesItsStream`.
