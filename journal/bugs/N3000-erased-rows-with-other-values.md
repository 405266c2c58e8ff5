# N3000 to N3002: an erased row came back with other values

A tombstone was a digest of the row's values, so it missed any copy that had others.

| Id | The copy |
| --- | --- |
| N3000 | A stream of a dimension table was read again, and had an earlier row of the erased key. |
| N3001 | The erased row had come from a backfill or another table, or lacked a column that release 0.5.0 had added. Then its event came again. |
| N3002 | A backfill had the erased row with a corrected value, which is what backfills are for. |

**The fix.** An erasure leaves a second digest, of the row's time and the columns that the statement read, or of a dimension table's key. It fits every such copy, but it also fits innocent rows.
So it drops a row only with proof that this is older than the erasure. A Kafka offset is such proof. Without proof it refuses, and only where a copy may differ: in replaces, and in the times whose rows were not the table's own events.

| Option | Verdict |
| --- | --- |
| Drop whatever fits the second digest | A customer who signs up again is lost with a 200, which was N2901. So are strangers' late events, which was N2900. |
| Refuse whatever fits it, at any time | It needs no account of backfills. But after `DELETE WHERE country = 'DE'` on a busy table, every late German event would fail its batch. |
| Let a backfill find which columns it changes | It would have to read the rows that it hides, and it tells nothing about jobs before the upgrade. |
| Go by Kafka's timestamps alone | Producers may set them to the event's time, so a new row could be dropped. They decide only in a topic that the table had not read, such as a mirror. |
| Drop an erased key's records below the stream's present mark | It stores no offsets. But a table that is emptied and read again would lose the key's later row too. |
| Reject older records as well | A replay would copy the erased values into the rejected records. |

**What it costs.** One more sum for each erased row. Those that only check replaces give way first, with the spares. Each erasure of a dimension table keeps its own offsets, since a key may come back between two of them.
An hour that was backfilled and then erased as a whole cannot be refilled with the same times until the tombstones are deleted.

**What remains.** An append or a load into a dimension table has no age. An earlier row that is sent that way is a new write of its key, and is stored.
A copy is not known if it differs in its time, or in a column that the statement read, since the statement would have spared it.

**A wrong step.** The span of foreign rows first reached the writers' outline of the timeline, which then changed with each replace. `ReplaceRacesTest` caught that.

**Tests.** `TombstonesTest`, `DimensionSealTest` and `OlderRecordsTest`. Three older cases in the first used a backfill to show that a row of the same time and person is stored. They now load it.

**The marked test** of what is left is `TombstonesTest.anEventStaysErasedThoughItsRowHadBeenMovedInTime` and `aLoadCannotBringAnErasedRowBackWithOtherValues`.
