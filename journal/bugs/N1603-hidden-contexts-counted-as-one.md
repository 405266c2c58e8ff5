# N1603: a registry that hid its contexts counted as having one

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A registry answered `/contexts` with 403, and lagged 1.5 s behind a subject's second schema. The task swapped two columns for the rest of its life.

**Cause.** The fix of [W66](W66-lagging-registry-gives-another-context.md) read every refusal as an empty list. With one context any schema of that id is right, so nothing was checked or asked again.

**Fix.** Without a list, the schema's versions are asked for its subject. Only a registry that lacks the path, and names no context there, counts as having one.
If it refuses both questions, the schema is a guess: it is waited for, taken and asked for again.

**Test.** `SchemaRegistryTest.aRegistryThatHidesItsContextsMayHaveSeveral`.

**Cost.** One more request for each schema of an old registry. One that refuses both paths delays each new schema by 3 s.
