# W58: a query ignores the parameters in its URL

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `POST /v1/sql?snapshot=october` answered from the current rows.

**Cause.** Only routes that need a write token checked their parameters.

**Fix.** Every route names those that it takes, and refuses the rest. Reads also take `pretty`, and Druid's path takes `capabilities`, which Druid's console sends. Routes that need no token, such as the console's files and the health checks, still ignore them.

**Test.** `StrictWritesTest.otherRequestsRefuseAParameterThatTheyWouldIgnoreToo`.

**Cost.** None.
