# N4051: a lake append doubled what `load` or `backfill` had read

**Found by** an independent tester (a model).

**How it showed.** A folder of 1,000 rows was brought in by a command, and then appended from the lake. The table had 2,000.

**Cause.** Only lake jobs noted their files. The commands kept marks that no job reads.

**Fix.** Both commands name their files to the catalog, by the digest that workers use. See [one memory of files](../one-memory-of-files.md).

**Cost.** Each file is hashed once more, and a loaded one takes two more commits. Files that 0.6.0's commands read stay unknown.

**Test.** `TakenFilesTest.aFileThatACommandLoadsFailsAnAppendUntilItIsFinishedAndIsThenSkipped`, `UploadRulesTest` and `TakenFilesOnClusterTest`.
