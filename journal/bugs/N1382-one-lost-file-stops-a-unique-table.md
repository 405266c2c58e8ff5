# N1382: one lost file stops all of a unique table's ingestion (open)

**Found by** the feature's author. The manual of 0.4.0 described it.

**How it showed.** After object storage had lost a sealed file, one new row of its bucket stopped every append and stream of the table.

**Cause.** That row could not be checked for repeats, and seals take appends in order.

**An attempt, which was undone.** The sealer confirmed the loss, and [closed the bucket](../unique-tables.md#a-lost-file) until the file was back or replaced. Streams rejected that bucket's
records meanwhile, and the operator replayed them. Commit cb05e763 has the code. An independent tester, which was a model, broke it in two ways:

- Closing took back all of the streams' unsealed appends, with the rows of healthy hours. If Kafka had expired those, they were lost: 10 of 110 rows remained.
- Once the file was back, the stream counted as caught up while its records lay rejected. A snapshot then succeeded with 10 of 30 rows, and a later replay brought back rows that a replace had left out.

The old bug only costs time, so the attempt was undone. The simulation never closed a bucket, which is why it saw neither fault.
Another attempt must park the bucket's rows without taking any append back, and count parked rows as unread for locks and snapshots.

**Test.** `UniqueTablesTest.aLostFileHoldsUpOnlyItsOwnHour`, which is expected to fail.
