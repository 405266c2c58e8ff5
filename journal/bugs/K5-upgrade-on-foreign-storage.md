# K5: an upgraded replica cannot tell another cluster's storage from its own

**Found by** the developers, and listed as a known issue.

**How it would show.** A sole replica of 0.1.0 is upgraded with `objects` naming another 0.1.0 cluster's storage. If its log is the longer, it leads there, and deletes that cluster's files as orphans.

**Cause.** Neither had an id yet, and two clusters' marks can be alike to the digit.

**Fix.** A catalog remembers the random numbers of its latest 65,536 requests, and so does a backup. Before its first claim, a replica without an id compares them with
the backups in storage. It exits if none shares a request, although it would still remember one.

**Test.** `ForeignStorageTest` gives the frozen folder of 0.1.0 the backups of a twin, and leaves the marks as they are.

**Not taken.** Comparing the last mark's commit with the log passes for two idle clusters of one age. Looking for the files refuses a cluster that has lost one.

**What is left.** Storage without a backup, or whose backups are all over 65,536 commits old, decides nothing. The other cluster's storage gets an id, which that cluster takes at its own upgrade.

**Cost.** That one start reads the backups.
