# N1725: a Protobuf field was null if its import was registered under two subjects

**Found by** an independent tester, which was a model.

**Cause.** The fix of N1602 compared versions within one subject. Across subjects, the first reference still counted, even over the schema's own.

**Fix.** Among the newest of each subject, the one with the highest id counts, since a registry gives a text its id when it first sees it. If the ids are equal or absent, the schema's own reference counts.
Rejecting such records was considered. It would have stopped streams whose two copies differ only in an option.

**Test.** `SchemaRegistryTest.soIsAProtobufImportUnderTwoSubjects`. No real registry was run.

**Limit.** Ids say nothing of age across a registry's contexts, or if an older text is first registered after a newer one.
