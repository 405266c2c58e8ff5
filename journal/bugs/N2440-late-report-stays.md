# N2440: a task's error stays after it has passed

- **Found by** the simulation, once stores' warm-ups had shifted its random numbers: 3 of `OlderMarksTest`'s 400 seeds, and 2 of 800 others without the warm-up.
- **Shows as** a stream's error that never goes. Until an upgrade is finalized, every live answer of its table is then marked lagging.
- **Cause:** a `ReportTask` that had been given up for lost was logged after the one that withdrew it. The task compared only the log's `lagging` with its own.
- **Fix:** it also reports again if the log has an error and it has none, or the other way round.
- **Test:** `OlderMarksTest.aLateCopyOfAWithdrawnProblemDoesNotStay`.

A fourth seed, 4294967483, showed a gap in the check of pushes. A batch was committed, four of its eight rows were erased, and then its repeat was acknowledged as a duplicate with 4 rows and 4 filtered.
No row was lost or came back. The check now adds a duplicate's filtered rows, and is unchanged for other acknowledgements.
