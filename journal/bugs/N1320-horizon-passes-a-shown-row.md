# N1320: an heir rejected shown rows that the retention's horizon had just passed

**Found** by reading, while fixing [W47](W47-added-column-drops-shown-rows.md). It was shown in a test, and not on a real cluster.

**How it showed.** A live row just within the retention was shown, and its writer died. The heir read it a moment later, or under a shorter retention, and rejected it.
The committed rows beside it stayed, and no answer was marked.

**Cause.** A record is rejected by the exact horizon, but retention drops only whole buckets.

**Fix.** Until an heir has read what it owes, its horizon is the start of the bucket that holds the exact one. So it loses a shown row only in a bucket that retention drops.

**Test.** `StreamRetentionTest.anHeirTakesAShownRowThatTheHorizonHasPassedSince`.

**Cost.** In those moments a task also takes rows of that bucket which it would have rejected.
