# L10: paths into Protobuf's well-known types give null

**Found by** an independent tester, which was a model.

**How it showed.** Columns with paths into `Duration` and `Money` were null, and nothing was rejected.

**Cause.** Registries leave Google's files out of a schema's references. Only two were built in, and Protobuf made up empty messages for the
rest.

**Fix.** The types of `google.protobuf` and `google.type` are built in. A record is rejected if a path leads into a type that nothing
defines, such as `confluent.type.Decimal`, or names a field that Google's type does not have.

**Test.** `ProtobufRecordTest`.

**Cost.** One more library, `proto-google-common-protos`.
