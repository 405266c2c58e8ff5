# N1382: one lost file stops all of a unique table's ingestion

**Found by** the feature's author. The manual of 0.4.0 described it.

**How it showed.** After object storage had lost a sealed file, one new row of its bucket stopped every append and stream of the table.

**Cause.** That row could not be checked for repeats, and seals take appends in order.

**An attempt, which was undone.** The sealer confirmed the loss, and [closed the bucket](../unique-tables.md#a-lost-file) until the file was back or replaced. Streams rejected that bucket's
records meanwhile, and the operator replayed them. Commit cb05e763 has the code. An independent tester, which was a model, broke it in two ways:

- Closing took back all of the streams' unsealed appends, with the rows of healthy hours. If Kafka had expired those, they were lost: 10 of 110 rows remained.
- Once the file was back, the stream counted as caught up while its records lay rejected. A snapshot then succeeded with 10 of 30 rows, and a later replay brought back rows that a replace had left out.

The old bug only costs time, so the attempt was undone. The simulation never closed a bucket, which is why it saw neither fault.

**Fix.** A seal [sets aside](../../docs/protocol.md#closed-buckets) the streams' rows of that bucket, and seals the rest. They stay an append of the inbox, so backups, drops, resets and positions needed no new rule.
No stream's append is taken back, and no offset past those rows is reported. A pushed batch of that bucket is refused at once, since its retries would otherwise fill the inbox.

**What we did not choose.** A lock of healthy hours could get the positions that the streams have really reached. But a second lost file would then rewind behind positions that a user had relied on.
One append for all closed buckets was simpler, but if the second bucket had taken rows in between, neither order of replacing them would have been allowed.

**What failed.** The simulation's seed 2111062325330777 lost one of two buckets' rows that were set aside, after a reset. The offsets had lain only with the lost one, so a lock's positions passed the other's rows.
They are now handed on in that case too.

At first, rows that were set aside and then lost were taken back like any append. A second tester showed that this undid a `DELETE` of a healthy hour, and destroyed another bucket's intact rows that Kafka had expired.
We had foreseen the first, and wrongly accepted it as a double fault. Now the bucket stays closed until the file is back, or a user resets every partition.
The same tester lost 60 hours' files, which were found one at a time and stopped the table for 34 s. Once a second loss shows, the worker now asks storage for each of the seal's files, and the stop was 3 s.

**The second fix.** At first a bucket's rows were one append, which one seal had to take, so streams waited once 4 million were set aside. For a busy hour that took seconds.
They now lie in parts that each fit a seal. Each part keeps the offsets at which it began, so the positions are true again after each.
Sealing only the first entries of one append was simpler. But the bucket would then have had rows beyond the positions, and after a second loss no replace could have mended it.
A seal names its part by an id, or a rival sealer could have taken the next part unchecked. Parts take turns with new rows, or catching up would stop the table in its turn.

On processes, a stream set aside 8 million rows while another hour went on. They were sealed in three parts, 13 s after the file was back or 18 s after a replace began, and the count, sum and repeats were exact.
Few seeds of the simulation fill a part. With parts of three rows, 660 seeds sealed 509 parts ahead of others and broke no promise.

Rejected records were a second way to stop: their files were not merged while they were held back, and 6,000 stall a stream. Writers now merge those too, apart from the listed ones.

**Cost.** The catalog keeps at most 10,000 parts, which is 15 to 30 billion rows of eight columns. A pushed batch with rows of a bucket that is catching up waits for it, with all behind it.
While rows are set aside, an external replace of a bucket with newer rows is refused. Repeats among such rows count for one of the table's streams, whichever read them.
All of this needs the upgrade to be finalized.

**Tests.** `UniqueTablesTest.aLostFileHoldsUpOnlyItsOwnHour` and `aStreamSetsAsideTheRowsOfAnHourThatHasLostAFile`, `SetAsideTest`, and six in `InboxRulesTest`. The simulation's seeds from 15 × 2^47 hide sealed files from seals,
beside resets, lost inbox files and locks. Its queries and jobs still see those files, and it no longer loses files that are set aside, since its ledger cannot tell which rows each holds. `BrokenWorkerRulesTest` takes out the holding back of offsets and the refusal of locks, and a seed fails for each.
