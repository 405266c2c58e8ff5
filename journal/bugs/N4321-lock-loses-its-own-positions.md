# N4321: beside many producers, a lock got 404 or 500

**Found by** an independent tester (a model), on 0.6.0. With 20,000 producers, the 51st lock got "No positions are kept", or a `NullPointerException` if the table had a stream.

**Cause.** Positions are kept up to a bound for all locks together. Room was made before the new lock was pinned, so its own positions counted as unneeded and went first. The refusal was never reached.

**Fix.** Under rules 7 the new positions stay, so the next lock is refused by the limit's name, and the manual lists that limit.
The limits of 256 locks and 250,000 producers still cannot be reached together. That needs locks to share their positions.

**Test.** `KeptTimelinesTest.aLockKeepsItsPositionsOrIsRefusedByTheLimitsName`.
