# N4511: beside overlapping transactions, no backfill of a live hour goes ahead

**Found by** an independent tester (a model), in the fix of [N4278](N4278-backfill-replaces-a-later-transaction.md).

**How it showed.** Four producers shared eight partitions, and began new transactions every 4 s, 30 ms apart, as a Flink sink's subtasks do. All 13 locks of the live hour got 409, though each had a new id, as the error advises.
With one producer all were granted, and were exact. So were those with `"caughtUp": false`, by their `positions`. One open transaction of 1 GB also got a lock refused, and one of 200 MB did not.

**Cause.** One producer's next transaction begins before another's last record of the previous one. So from one checkpoint to the next, an open transaction lies before a committed record, and no offset parts early from late.
The large transaction took the cut over a second to read.

**Open.** An exact cut would have to name transactions as well as offsets, in the catalog and in a lock's `positions`. That was not tried. The refusal stays, since the old bug was worse: release 0.6.0 granted all 8 locks, and the last replace dropped 2,715 later events.

**Test.** `OpenTransactionCutTest.aReplaceGoesAheadBesideTransactionsThatOverlap` is expected to fail.
