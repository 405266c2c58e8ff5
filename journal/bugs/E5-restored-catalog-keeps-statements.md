# E5: a restored catalog kept jobs' statements through an erasure

- **Found by** an independent tester, which was a model.
- **Showed as** the erased value in `meta/incarnations/`.
- **Cause:** a restore stores the whole catalog as the state that replicas begin with, and nothing changed it afterwards.
- **Fix:** before it confirms an erasure, the leader stores that state again with the same `Redaction`. Deleting it was ruled out, as a
  replica with no snapshot needs it. So it keeps each segment's column sums as of the restore, and those of a segment with one row are that
  row's numbers.
- **Tests:** `ErasureTest`, which also has an emptied replica join afterwards.
- **Cost:** one more read and two writes of a catalog for each erasure. If both copies are damaged, the erasure waits for the next restore.

**A flaky test.** `ErasureTest` forced a restore without taking a backup first, so on a quick machine it went back to before its table.
