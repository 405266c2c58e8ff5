# N4395: an id that got 409 before the upgrade was finalized got a new cut afterwards

**Found by** an independent tester (a model).

**How it showed.** A replace committed under 0.6.0, and a row was appended. The lock request was repeated during the upgrade, and got 409. Once the upgrade was finalized, it got a lock that hid the row.

**Cause.** Version 6 marks a withdrawn first try as void, and the new rules read that as no first try.

**Fix.** They take its commit as the first try's.

**Test.** `RequestRulesTest.soDoesACutThatVersion6Withdrew`.
