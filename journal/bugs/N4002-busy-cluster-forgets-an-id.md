# N4002: a busy cluster forgot a retry's cut

**Found by** an independent tester (a model).

**How it showed.** After 4,200 other locks with ids, a repeat got a new cut within 27 s of its first try, and replaced five acknowledged rows.

**Cause.** First tries were remembered by count, 4,096 for the whole cluster.

**Fix.** `RequestBook` forgets by time, and refuses new ids when it is full.

**Cost.** See [the design](../request-ids.md#how-long-to-remember).

**Tests.** `RequestRulesTest.aRepeatHasTheFirstCutHoweverManyOthersCame` and `aFullBookRefusesNewIdsUntilItMayForget`.
