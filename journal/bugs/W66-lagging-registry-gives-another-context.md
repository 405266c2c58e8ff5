# W66: a lagging registry gave another context's schema, and the stream kept it

**Found by** an independent tester, which was a model.

**How it showed.** A registry's node lagged 200 ms behind a new id, which the default context had too. From then on, records had their advertiser and spend swapped.

**Cause.** If the topic's subject lacked an id, the bare id was asked for at once. Confluent's registry does the same by itself, and the reply's subject was never checked.

**Fix.** A reply counts as sure only if it is of the topic's subject. Any other must be of the context in which that subject was found. If it has not been found yet, the lag is waited out first.

**Wrong at first.** Our first fix only delayed the request for the bare id, which does nothing against a registry that falls back by itself.
It also waited only if the registry listed several contexts. Another tester showed that a lagging node lacks a new context in that list too.

**Second fix.** A new task, or a replay, did not know the subject's context, so after a lag of over 3 s it took the default context's schema, and kept it for life.
It now asks each context for the subject first, and takes no schema of a context that lacks the subject while another has it. A schema of another subject is also asked for again, at pauses that double, so a mistake lasts at most about twice the lag.

At first the task waited for those questions, so a silent registry froze a stream that had all its schemas. They now run beside it.
A stand-in that hung up on `/contexts` stalled its stream for good. Such a registry's schemas now count as of another subject: they are waited for, taken and asked for again.

**Left, with no fix.** A node that has not heard of the subject's very first schema for over 3 s answers exactly as a registry does whose subjects are not named after topics. Refusing that would stop all such streams, and those of mirrored topics.
A `url` that ends in the context, such as `/contexts/.eu`, leaves nothing to guess.

**Test.** `SchemaRegistryTest.aLaggingNodeGivesNoSchemaOfAnotherContext`. No real registry was run.

**Cost.** With such subjects, a task waits 3 s for each schema that is new to it. That delays its live rows, and an heir's, by as much.
