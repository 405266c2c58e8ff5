# N4211: `completeThrough` missed a reset until the next record

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A dimension table's offsets expired, and it was reset. Its snapshot passed with the old rates.

**Cause.** The loss was noted only at the first commit past it.

**Fix.** The check also compares each partition's position with what it had taken. Noting the loss at the reset would be wrong, since a second reset can take it back.
A topic that a dimension table has left is now a gap too, since no event's time tells how far it had come.

**Test.** `CompletenessRulesTest.theyAreAGapBeforeThePartitionGetsAnotherRecord`.
