# L13: some writes ignore their body

**Found by** an independent tester, which was a model.

**How it showed.** `DELETE /v1/tables/t` with `{"dryRun": true}` dropped the table.

**Cause.** Only a route that parsed its body refused unknown fields. Eleven writes never parsed it.

**Fix.** They are added with `HttpRoutes.addWithoutBody`, which refuses any body but an empty one or `{}`.

**Test.** `StrictWritesTest.aWriteThatTakesNoBodyRefusesOne`, for each of the eleven.

**Cost.** A client that sent a body with one of them gets 400.
