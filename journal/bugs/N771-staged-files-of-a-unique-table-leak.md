# N771: a unique table's replace from outside leaks its staged files

**Found by** the simulation, in 60 of 300 seeds.

**How it showed.** Objects that nothing needed were never deleted.

**Cause.** The commit of such a replace is a job, which takes the staged files as its input. The lock's own references to them outlived the lock.

**Fix.** They are released when the lock ends.

**Test.** The simulation's seeds with a unique table.

**Cost.** None. No release had the bug.
