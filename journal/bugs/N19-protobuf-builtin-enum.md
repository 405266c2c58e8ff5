# N19: an enum from `google/type` gets every record rejected

**Found by** an independent tester, which was a model.

**How it showed.** One `google.type.DayOfWeek` field, which no column read, made its schema invalid.

**Cause.** Registries leave Google's files out of a schema's references, and the stand-in for an unknown type is always a message.

**Fix.** That of L10, which came first: Google's files are built in.

**Test.** `ProtobufRecordTest.anEnumOfGooglesNeedsNoReference`.
