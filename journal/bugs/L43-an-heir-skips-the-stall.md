# L43, L44: an heir stored what should stall it, and a stalled stream named a reset past unread records

**Found by** an independent tester, which was a model. Both came with the stalls of [N963](N963-a-stream-stored-null-for-a-misspelled-key.md) and [N671](N671-required-proto3-number.md), and were never released.

**L43.** A writer was killed after 8 records. Its heir stored 1,000 more with null for a misspelled key, and rejected 1,000 good records with a proto3 zero.
An heir must store what was shown, and it took that to be its whole backlog. The catalog now tells it where each partition's debt ends. It stores the records below, and stalls at the rest.
A proto3 zero no longer rejects a record: one that is owed was shown by release 0.4.0, as 0. Until an upgrade is finalized, an heir is not told its debt, and reads its backlog as 0.4.0 would.

Our first version waited for every partition's end before it counted as caught up. A debt that a reset had made void would then have kept the correcting `PUT` at 503.

**L44.** A stream was stalled at offset 0 and had read ahead to 1,000 when its broker lost the log from 900 on. The error named 900, and the reset to that skipped 900 sound records.
The reader did not know that its position was only a look ahead. It now keeps quiet about a partition whose records the task has passed over, and meets the trouble again if it is still there after it has gone back.

**Tests.** `StalledHeirTest`, and `MisspelledKeyTest.troubleFurtherOnIsToldOnlyOnceItGetsThere`.
