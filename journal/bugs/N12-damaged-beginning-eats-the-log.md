# N12: a damaged beginning makes a replica delete its own log

**Found by** an independent tester, which was a model.

**How it showed.** After a restore, a bit was flipped in `meta/incarnations/1`. A restarted follower set its whole log aside 70 times in 20 s, and neither the status nor `verify` said why.

**Cause.** Any failure to start was blamed on the replica's folder, also one of object storage.

**Fix.** A failure to read the beginning leaves the folder alone, and the status names it. A beginning is stored twice, and `verify` reads both.

**Test.** `RestoreTest.aReplicaKeepsItsLogWhileItsBeginningIsDamagedAndNeedsOnlyOneCopy`.

**Cost.** None.
