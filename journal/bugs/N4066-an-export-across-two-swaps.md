# N4066: an export had pages of another table

**Found by** an independent tester (a model).

**How it showed.** Two swaps during `export` left 8,000 rows of the other table in the file, and the command exited with 0.

**Cause.** Pages are asked for by name, and the table's id was compared only at both ends.

**Fix.** The history tells when the name last changed hands, and the export fails if that was after its start.

**Cost.** One more request for each export. The catalog remembers the last 4,096 changes of definitions.

**Test.** `InterferenceTest.anExportFailsIfAnotherTableHadItsNameForAPage`.
