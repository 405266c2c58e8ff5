# E2: a snapshot kept erased rows and was not named

- **Found by** an independent tester, which was a model.
- **Showed as** `snapshots: []` while a backfill's part still held the value.
- **Cause:** a snapshot holds every segment minted before it, staged ones too, but only snapshots that showed rows of the table were named.
- **Fix:** every earlier snapshot in which the table exists is named. Holding only what a snapshot shows was weighed and left: it needs a
  set of origins for each of up to 256 snapshots.
- **Tests:** `ErasureRulesTest.aSnapshotOfStagedRowsIsNamed`.
- **Cost:** a snapshot of the table while it was empty is named too.
