# E1: a late merge kept an erased row in object storage

- **Found by** an independent tester, which was a model.
- **Showed as** `complete: true`, and the value in an object that another hour's visible segment referred to.
- **Cause:** a merge packs several hours in one object, and the catalog decided each hour's swap apart. The erased hour's was refused, and
  its neighbour's kept the object.
- **Fix:** swaps that share an object stand or fall together, and a worker has refused outputs condemned at once. The rule holds with or
  without an erasure, since a paused worker may commit after the erasure has ended.
- **Tests:** `ErasureRulesTest.aLateMergeCannotKeepTheRowBesideAnotherHour`.
- **Cost:** when a replace overtakes one hour of a merge, the hours packed with it are merged again.
