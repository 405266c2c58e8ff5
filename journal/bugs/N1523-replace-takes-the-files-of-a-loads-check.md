# N1523: a load into a unique table failed because a replace had taken the files that it compared with

**Found by** the simulation's seed 1688849860264147, after other changes had shifted its timing.

**How it showed.** A lake load failed for good with `Object data/3-4 does not exist`, though storage had lost nothing. No row was lost.

**Cause.** A load locks no hours, and looks for repeats in the table's files as of its round. Here that search waited, other jobs replaced those hours, and a racing clock ended the old files' grace. This was read from the trace's commands.

**Fix.** If a file is missing and the table no longer has all that the round compared with, the job gets another attempt.

**Test.** That seed is among those of `SimulationTest.everyPromiseHoldsInAUniqueTableThatIsSentRepeats`.
