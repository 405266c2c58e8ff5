# B13: `ROUND` of a grouped product gets 400

**Found by** an independent tester, which was a model.

**How it showed.** `SELECT ROUND(price * 1.19, 1) ... GROUP BY price * 1.19` was told to group by `price`.

**Cause.** The rounding took the product apart before keys were looked for. A longer `AND` did the same to a key that was a condition.

**Fix.** Both are put together again if they are keys.

**Test.** `RewritesTest.aKeyIsFoundInsideARoundingOrALongerCondition`.

**Cost.** None.
