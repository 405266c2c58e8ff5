# W41: a subject in another schema context was read with the wrong schema

**Found by** an independent tester, which was a model. It read Confluent's source, and ran a stand-in that follows it. No real registry was run.

**How it showed.** Advertiser 90210 with a spend of 500 became advertiser 5 with 9,021,000, and the stream had no warning.

**Cause.** Each context numbers its own schemas. A request for an id with no subject is answered from the default context.

**Fix.** Requests name the subject `TOPIC-value`, as Confluent's clients do by default. If that finds nothing, the id alone is asked for, so that other naming strategies keep working
with registries that take the subject strictly. References are asked for in the context that the answer names.

**Second fix.** If an answer has references and names no subject, the id's versions are asked for, which Confluent's source finds by the same search. Their subject gives the context.

**Left.** Subjects that are not named after the topic resolve in the default context first, since a record holds only the id. The stream's `url` can name the context.

**Tests.** `SchemaRegistryTest`.

**The marked test** of what is left is `SchemaRegistryTest.anIdThatTwoContextsHaveIsNotReadByTheDefaultOne`.
