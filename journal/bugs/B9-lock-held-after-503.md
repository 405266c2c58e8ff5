# B9: a lock stays held after its request got 503

**Found by** an independent tester, which was a model.

**How it showed.** The replica died just after granting a lock with a day's lease, and came back 20 s later. The client's retry got 409 for that day.

**Cause.** The router tried to give the lock up for only 8 s, and not at all if it had not learned the lock's id.

**Fix.** `AbandonLock` names the request and not the lock. It ends the lock that the request took, or makes a late copy of the request fail. The router sends it
until the quorum is back.

**Left.** If the router dies too, the lock lasts for its lease.

**Test.** `LateRequestsTest.aLockWhoseAnswerWasLostIsGivenUpWhicheverCommandComesFirst`.

**Cost.** One log entry for each refused lock.
