# N4330: most hours were never merged while appends went on

**Found by** an independent tester (a model), on 0.6.0. A stream of 2,000 events a second over 30 days added 850 segments a second, with the worker nearly idle. Stores of 512 MiB died at 820,000 segments.

**Cause.** Each sweep dropped the merges that had not started, and began again with the newest hours of the first table. Those were due again by then. And no back-pressure counted segments.

**Fix.** Merges start in order of urgency, across tables. Stores count the segments that wait, and hold back the writers of a table that has too many. [The design](../merges-in-turn.md) has the options and the cost.

**Tests.** `MergesTest.everyHourGetsItsTurnWhileAppendsToAllOfThemGoOn`, `MergeBacklogTest`, and the simulation's `MergeBacklogsTest`.
