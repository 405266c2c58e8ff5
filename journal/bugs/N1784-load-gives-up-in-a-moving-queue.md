# N1784: a load gave up while the files before it took their turns

**Found by** an independent tester, which was a model, on a busy machine.

**How it showed.** One `load` of 24 files that share only their first row loaded 11, and then said that another load was unfinished.

**Cause.** The 30 s of [N1608](N1608-loads-that-start-together.md) are meant for one stuck load, but ran over the whole wait.

**Fix.** They start again whenever the turn moves.

**Test.** `LoadTurnTest.aFileWaitsForAsLongAsTheTurnMovesOn`.

**Cost.** Such files still begin one after another. The 24 took 69 s on a busy machine.
