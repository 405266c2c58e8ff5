# N4580: many queries on a lock kill a router

**Found by** an independent tester (a model), while testing [N4331](N4331-scans-with-views-kill-stores.md)'s fix. 0.6.0 has it too. 40 clients sent queries with `"replace"` in their context, on a lock over 10,000 segments, and often gave up early. That filled a router's heap of 512 MiB in 15 s. Of 100 such queries at once that all waited, 65 got 503, since the leader no longer offered their timeline. The same queries on named snapshots did no harm.

**Cause,** read from the code. `Scatter.past` fetches the lock's whole input from the metadata leader for each query, and derives a timeline from it. Neither is shared or charged, and both come before `ViewTurns`.

**Fix.** `LockInputs` keeps four inputs, as `NamedSnapshots` does. An input changes with a rename, a swap or an erasure, so each query first gets the leader's latest commit, and those are part of the key. That also tells it if the lock has ended.

**Cost.** A router keeps up to four inputs after their locks have ended.

**Test.** `LockInputsTest`.
