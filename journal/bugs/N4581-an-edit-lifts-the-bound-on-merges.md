# N4581: a running edit lifts the bound on unmerged segments

**Found by** an independent tester (a model), while testing [N4330](N4330-thin-merges-starve.md)'s fix. A worker was paused for most of each second, and appends went to 4,000 hours. They got 429 at 144,000 waiting segments. With a `DELETE` under way they got none, and 264,000 waited when the test stopped sending. Another table then got 429 at its 35th row.

**Cause.** `MergeBacklog.frozenIn` leaves out all of a bucket's segments if its first is frozen. But those that came after the edit's cut are not frozen. They also still count against other tables.

**Open.** Only the frozen segments should be left out. Stores ask at each poll, so that count must be kept as timelines change.

**Test.** `MergeBacklogTest.appendsAfterAnEditsCutStillCount`, marked as a known bug.
