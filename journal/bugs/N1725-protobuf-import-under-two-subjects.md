# N1725: a Protobuf field was null if its import was registered under two subjects

**Found by** an independent tester, which was a model.

**Cause.** The fix of N1602 compared versions within one subject. Across subjects, the first reference still counted, even over the schema's own.

**Fix.** The subject that the schema itself refers to counts. If it refers to none, the one with the highest id does, since a registry gives a text its id when it first sees it.
Rejecting such records was considered. It would have stopped streams whose two copies differ only in an option.

**Test.** `SchemaRegistryTest.soIsAProtobufImportUnderTwoSubjects`. No real registry was run.

**The first fix was wrong.** It put the id first. A tester registered an older copy later, under another subject, and the producer's own import lost to it (N1860).

**Limit.** A field that only another subject's copy has is null if the schema's own reference lacks it.

**The marked test** of what is left is `SchemaRegistryTest.aFieldThatOnlyTheOtherSubjectsImportHasIsRead`.
