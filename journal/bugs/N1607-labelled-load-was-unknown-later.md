# N1607: a log that was loaded with `--as` counted twice later

**Found by** an independent tester, which was a model, on real processes. It loaded a log under a label, added a column, and loaded the log's grown copy without one.

**Cause.** The label was part of each mark's name, so a plain load saw none. Its last resort, an equal first row, failed on the new column.

**Fix.** A labelled load also leaves the marks of a plain one. It still looks only for its own.

**Test.** `RotatedLogsTest.aLogIsKnownThoughItWasLoadedUnderALabel`. **Cost.** Up to six more commits and remembered producers for each labelled file.
