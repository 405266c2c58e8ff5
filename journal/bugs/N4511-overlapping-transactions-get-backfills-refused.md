# N4511: beside overlapping transactions, no backfill of a live hour goes ahead

**Found by** an independent tester (a model), in the fix of [N4278](N4278-backfill-replaces-a-later-transaction.md).

**How it showed.** Four producers shared eight partitions, and began new transactions every 4 s, 30 ms apart, as a Flink sink's subtasks do. All 13 locks of the live hour got 409, though each had a new id, as the error advises.
With one producer all were granted, and were exact. So were those with `"caughtUp": false`, by their `positions`. One open transaction of 1 GB also got a lock refused, and one of 200 MB did not.

**Cause.** One producer's next transaction begins before another's last record of the previous one. So from one checkpoint to the next, an open transaction lies before a committed record, and no offset parts early from late.
The large transaction took the cut over a second to read.

**Fix.** The cut names the offsets of those transactions, and keeps them. It takes Kafka's offsets first, and tasks wait while it reads the transactions, from all leaders at once. See [the options](../cuts-that-name-transactions.md).

**Cost.** A program that ends its files at `positions` must leave out those under `except`. Live rows of the interval wait while a slow cut is found, and for 6 s if its router dies just then. [N4720](N4720-cut-that-takes-too-long.md) is what is left.

**Tests.** `OpenTransactionCutTest.aReplaceGoesAheadBesideTransactionsThatOverlap` failed before. `WatershedsTest` has the tasks' part, and `WovenCutsTest` the simulation's.
