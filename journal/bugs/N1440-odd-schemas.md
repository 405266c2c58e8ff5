# N1440: three odd schemas stopped a stream, or gave wrong values

**Found by** an independent tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 5,000 Avro types that each named the next stalled a stream with a `StackOverflowError`. | Avro's parser resolves such names by recursion, and only exceptions were caught. | The schema's records are rejected. |
| A Protobuf map entry without fields broke its task down. One that listed `value` first swapped keys and values. | The reader went by the fields' places, which Protobuf's library does not check. | The schema's records are rejected. |
| An Avro `time-millis` outside a day wrapped around. | `LocalTime.plus` wraps. | The record is rejected. |

With each type naming the one before, the stream only seemed to stand still. The parser ends after some seconds, 8 in one test, and the schema is then kept. We set no limit on the number of types, since it would reject schemas that work.

**Tests.** `BinaryRecordsTest`.
