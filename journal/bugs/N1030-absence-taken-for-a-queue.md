# N1030: a store's absence was taken for a queue

**Found by** one of 6,400 fresh seeds of the simulation. It changed no answer.

**How it showed.** Just after the only store came back from a few seconds away, queries got 429 under a light load.

**Cause.** A router brakes a flow whose legs wait for over a quarter of their query's timeout, counted from the query's start. Queries that had waited for a store to exist had used that time up
before their first leg. So every one of them was overdue however promptly it was answered, and together they overfilled the window.

**Fix.** The time counts from when the query last found no store to ask.

**Test.** `BrakeTest.storesThatReturnRefuseNothing` had 992 of 3,200 queries refused before the fix, and none after. The seed is kept in `SimulationTest`.
