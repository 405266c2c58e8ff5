# N3: `sql --set requestId` was overridden

**Found by** a tester of the last round, which was a model. Run twice with one id, an `UPDATE` doubled spend twice.

**Cause.** The command always sent a random id, which the router preferred. It overrode `sqlQueryId` in the same way.

**Fix.** It sends the user's ids. Later writes of one command get a number after the request id, so that a whole script can be repeated.

**Test.** `InterferenceTest.writesWithARequestIdAreSafeToRepeat`.
