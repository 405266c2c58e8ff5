# W67: an heir rejected shown rows while the registry lacked their schema

**Found by** an independent tester, which was a model.

**How it showed.** A writer died with 20 live Avro rows. The registry's node that its heir asked lacked the schema for 4 s. Unmarked answers fell from 22 rows to 2.

**Cause.** A record is rejected if its schema is missing for 3 s, and that held for records that had been shown too.

**Fix.** An heir stalls at such a record until the registry has its schema. That alone would stall it for good at junk, which its predecessor had rejected too.
So a task now reports no cut past a record without a schema until that is committed, which it does within a second. Every record that an heir owes thus had a schema.

**Tests.** `HeirTest.itWaitsForTheSchemaOfARowThatWasShown` and `butNotForOneThatItsPredecessorLackedToo`.

**Cost.** The rows after such a record show up to a second later. The heir waits only once the upgrade is finalized.
