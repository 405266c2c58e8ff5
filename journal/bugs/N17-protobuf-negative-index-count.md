# N17: a negative count of Protobuf message indexes picks another message

**Found by** an independent tester, which was a model.

**How it showed.** Indexes written without zigzag, `01 02`, were read as the second message, and two columns were swapped.

**Cause.** A count of -1 was treated as 1.

**Fix.** The record is rejected, with the reason.

**Left.** An even count without zigzag is half that count with it. No reader can tell, unless the rest then fails to parse.

**Test.** `ProtobufRecordTest.messageIndexesWithoutZigzagAreRejected`.
