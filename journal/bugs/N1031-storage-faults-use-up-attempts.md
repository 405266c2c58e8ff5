# N1031: seven seconds of storage faults failed a job for good

- **How it showed:** in one seed of the simulation, a load used up its ten attempts, which were a second apart.
- **A wrong fix:** the simulation's user was made to repeat the load. A reader of the changed tests, which was a model, objected, and that was taken back.
- **Fix:** from the fourth attempt on, the pause grows by a second each time. One worker's ten attempts now span half a minute.
- **Test:** `SimulationTest`, with its earlier workload.
