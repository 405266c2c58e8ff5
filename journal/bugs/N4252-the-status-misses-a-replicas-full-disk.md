# N4252: the status often misses a replica's full disk

**Open.**

**Found by** an independent tester (a model), on real processes, each on a small file system of its own.

**How it showed.** A follower's disk was full, and its log kept failing. Of 60 statuses, 29 did not name it, though the loss of another replica then stopped commits. Its own `/health` was never 200.
With every replica's disk full, 16 of 18 statuses said that no replica leads, and spoke of no disk.

**Cause,** from the code. `ReplicatedLog.attend` reports a failed log only until it has opened it again, and that succeeds on a full disk. Nothing looks at the free space.

**Test.** `FullFollowerTest`.
