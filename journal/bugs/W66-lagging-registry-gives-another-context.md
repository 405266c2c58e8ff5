# W66: a lagging registry gave another context's schema, and the stream kept it

**Found by** an independent tester, which was a model.

**How it showed.** A registry's node lagged 200 ms behind a new id, which the default context had too. From then on, records had their advertiser and spend swapped.

**Cause.** If the topic's subject lacked an id, the bare id was asked for at once. Confluent's registry does the same by itself, and the reply's subject was never checked.

**Fix.** A reply counts as sure only if it is of the topic's subject. Any other must be of the context in which that subject was found. If it has not been found yet, the lag is waited out first.

**Wrong at first.** Our first fix only delayed the request for the bare id, which does nothing against a registry that falls back by itself.
It also waited only if the registry listed several contexts. Another tester showed that a lagging node lacks a new context in that list too.

**Left.** A task whose first schema lags for over 3 s takes the default context's, as subjects that are not named after topics need.

**Test.** `SchemaRegistryTest.aLaggingNodeGivesNoSchemaOfAnotherContext`. No real registry was run.

**Cost.** With such subjects, a task waits 3 s for each schema that is new to it. That delays its live rows, and an heir's, by as much.
