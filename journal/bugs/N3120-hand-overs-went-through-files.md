# N3120: the rows of a hand-over went through files, and were late

**How it showed.** On machines, at 500,000 events a second for each writer, a killed writer left answers partial for 2.8 s but marked lagging for about 14.

**Cause.** A lag counts as a backlog from 131,072 records, which at that rate is a quarter of a second. Every hand-over is longer. So each heir, and then each of the combined tasks that followed, put its first seconds into files.
Those wait for a hold of 1 s, an upload and the stores' download, where live rows wait for none.

**Fix.** A new task keeps its rows live until it first catches up, or meets a record that Kafka stamped over 5 s ago. [The journal](../backlogs-as-files.md#hand-overs-stay-live) has the options and figures. `BacklogFilesTest` has the case.
