# N1602: a Protobuf field was null if its import was reached in two versions

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A schema imported `money.proto` in version 2, after a file that still referred to version 1. The field that version 2 added was stored as null.

**Cause.** References were collected depth first, and the first of each name counted.

**Fix.** For Protobuf, all reachable versions are fetched, and the newest of each name and subject counts. A producer has one compiled class, which cannot be older than any file needs.

**Not taken.** Resolving each file by its own references would leave that field null inside the older importer. Avro keeps the first, since its bytes depend on the version, and Confluent's client resolves references that way.

**Test.** `SchemaRegistryTest.anImportThatIsReachedInTwoVersionsIsTheProducers`. No real registry was run.

**Cost.** While a cluster is being upgraded, an old and a new writer read such a record differently.
