# C12: one damaged mark stops the cluster and every restore

**Found by** an independent tester, which was a model.

**How it showed.** With one bit flipped in the newest object of `meta/witness/`, three whole logs found no quorum, and every form of `restore` failed.

**Cause.** The checksum worked, and nothing handled its failure.

**Fix.**
- A mark is stored twice in its object, so a flipped bit costs nothing.
- If both are lost, nobody knows what the mark acknowledged, but the longest log has it. So its replica goes on, once every replica has answered.
- A restore reports that commits may be lost, and needs `--accept-loss`. It skips an incarnation's numbers, in case the mark began one.
- An incarnation's beginning is stored twice too, since a replica reads it at each start until its first snapshot.

**Tests.** Three in `WitnessTest`, `RestoreTest.aLastMarkThatIsWhollyLostStopsTheClusterOnlyUntilEveryReplicaRuns`, and `RestoreModelTest`, which ruins a random object under `meta/`.

**Not taken.** Going on from the mark before, by a majority's votes. An empty disk and a lagging one would then drop the last commit without a word.

**Cost.** A mark is about 800 bytes larger.
