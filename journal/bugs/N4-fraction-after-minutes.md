# N4: a time with a point after its minutes is stored at midnight

**Found by** two independent testers, which were models.

**How it showed.** `2027-01-05T10:20.5Z` and `2027-01-05 10:20.30` got 200, and landed at 00:00.

**Cause.** The pattern allowed a fraction without seconds. `java.time` then resolves no time of day, which was taken for a bare date.

**Fix.** A fraction may only follow seconds, so those get 400. Reading them was rejected: ISO 8601 means 10:20:18 by `10:20.30`, and a person 10:20:30.

**Test.** `EventTimesTest.refusesTheRest`.

**Cost.** None.
