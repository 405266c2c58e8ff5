# C6: one Protobuf record kills every writer

**Found by** an independent tester, which was a model.

**How it showed.** A valid record of 4 MB, with two million empty items that no column read, filled the heap of each writer that took the
task.

**Cause.** The whole message was built, at hundreds of bytes for two on the wire.

**Fix.** `ProtobufFields` passes over the fields that no path names, and keeps no repeated one.

**Test.** `ProtobufRecordTest`, which counts the bytes allocated.

**Cost.** Damage within a field that no column reads, or a missing proto2 `required` field, does not reject a record.
