# N275: a load that was finished on a restored copy counted its first rows twice

**Found by** an independent tester, which was a model. 0.2.0 does not have it: [W19's fix](W19-load-into-second-cluster.md) brought it.

**How it showed.** A load stopped at a bad row, the cluster was moved with `restore --to`, and the mended file was loaded again. The table then had 492,334 rows for 300,000, with exit 0.

**Cause.** Records were kept by the cluster's id, and a copy has a new id but the old rows. W19's entry said that copies were covered, and no test had one.

**Fix.** A path's records of all clusters lie in one folder. A table that has none of its own cluster's attempts is asked about the other clusters', and goes on from a copy of the log that it knows.
The same bytes on a second cluster leave a receipt, as they do on a second table.

**Not taken.** One record for all clusters would refuse a first load into a new cluster once another cluster's was 6 days old. An id that survives a copy would have changed the catalog's format.

**Test.** `RerunsElsewhereTest.aLoadIsFinishedOnACopyOfItsClusterAndThenOnTheOriginal`.

**Limit.** A copy forgets a producer after 7 days, as any cluster does. If no load of the path ran on the copy by then, the file is new to it.

**Cost.** A folder for each path, and one question for each attempt on another cluster.
