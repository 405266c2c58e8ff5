# N4061: `load` could not go on after a row beyond `maxFuture`

**Found by** an independent tester (a model).

**How it showed.** `--check` passed the file, the load stopped half way, and the fixed file was refused as changed.

**Cause.** Only the writer knew the limit. By then the command had recorded the batch as sent.

**Fix.** The command checks it as it reads. A batch that only the cluster can refuse, as for a row that resembles an erased one, still counts as sent.

**Cost.** The client's clock now counts too.

**Test.** `TakenFilesOnClusterTest.aLoadKnowsTheTablesMaxFuture`.
