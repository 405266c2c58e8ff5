# N4312: a standby kept a bad copy of a file that had been mended

**Found by** an independent tester (a model), on 0.6.0. A follower with `--accept-loss` copied a damaged file. The original was mended, the follower restarted, and the promoted cluster answered `DAMAGED`.

**Cause.** A starting follower, and a promotion, took every file of the standby's state as sound if its size was right.

**Fix.** Before it stores a state, a follower notes each bad object in `meta/standby/`. A noted object is read again by every round and by a promotion, until it is sound or no longer needed.
Not storing the bad object would have been simpler, but one object can hold several segments, of which only one is damaged.

**Cost.** One more listing a round.

**Test.** `StandbyTest.aBadCopyStaysKnownUntilItIsMended`.
