# N1160: a registry that ignores what follows a schema's id stalled its streams

**Found by** an older script for another bug, whose stand-in registry answers every path under `/schemas` with the schema.

**How it showed.** A stream stalled at the first schema with references. No record was lost or rejected.

**Cause.** To find a schema's context, the writer asks for `/schemas/ids/N/versions`. It took only 404 to mean that the registry is too old for contexts.

**Fix.** An answer that is the same schema again means that too. Any other answer that is no list still stalls the stream, since a guess could read records with another context's schema.

**Test.** `SchemaRegistryTest.aRegistryThatIgnoresWhatFollowsTheIdHasNoContexts`.
