# C33: a worker's full disk makes a grouped job run for hours

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A `REPLACE` of a million rows was at 0.2% after 100 s, though the disk had been freed after 10 s.

**Cause.** The number of rounds was fixed once from the free space. With none free it was 65,536, and each round reads the whole input.

**Fix.** Each round is sized when it begins. If the room would need more than 256 rounds, the attempt fails as `UNAVAILABLE`, as other work does that lacks room.

**Test.** `RetriedStepsTest.aGroupingOnAFullDiskFailsSoonAndSaysWhy`.

**Cost.** A grouping whose input is more than 64 times the worker's free disk fails.
