# N671: `required` passed a proto3 number that was never set

**Cause.** Unless a field is `optional`, proto3 writes the same bytes for 0 as for a number that was never set. No reader can tell them apart, and the first verdict was that no fix is possible.
That was true of the record, but the promise can be refused.

**Fix.** At the first record that leaves such a field of a `required` column unset, the stream stalls and says that the column cannot be required. It goes on from the same offset once `required` is removed.
The columns of a unique table's identity are not affected, unless they are declared `required` too. A tester asked whether events without an id are then dropped as repeats. They are, if their time and key are equal too, as with `"id": 0` in JSON, and `repeated` counts them.
But 0 is the usual value of a counter within a millisecond, and an identity cannot be changed. So a stall would have no way out, and rejecting would lose good events.

| Option | Why not |
| --- | --- |
| Reject the record | Every free click would be left out, and lost after 7 days. |
| Refuse the table or the stream at its `PUT` | The schema is known only from a record's id. |
| Stall at the first record of such a schema | `required` also catches a renamed field. A stream whose field is never 0 has kept that promise, and would stop at the upgrade for nothing. |

**Test.** `ProtobufRecordTest.aRequiredColumnObjectsToAProto3NumberThatWasNeverSet`, and `BinaryRecordsTest.anAbsentProtobufFieldIsZeroUnlessItCanTell`. The stall is that of [N963](N963-a-stream-stored-null-for-a-misspelled-key.md).

**Cost.** Such a stream stands still until its table is changed.
