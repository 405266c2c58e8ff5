# N1520: an unsealed append waited 30 s on each of three writers

**Found by** an independent tester, which was a model.

**How it showed.** While a unique table sealed nothing, an append with a producer got its 503 after 93 s. The manual says 30.

**Cause.** A writer gives up with `UNAVAILABLE`, which the router also gets for a lost writer. So it tried the next one.

**Fix.** A call that has taken as long as that wait is not made again. A code of its own would have been plainer, but writers of 0.4.0 do not send one.

**Test.** `RecreatedTableTest.oneThatHasWaitedOutItsSealGoesToNoOtherWriter`.
