# E24: a restarted store keeps erased files for half a minute

**Found by** comparing the names of all files before and after an erasure, with one store down meanwhile.

**How it showed.** Ten seconds after that store had started again, its disk still had four of the erased files. So an erasure could succeed while a healthy node held the value.

**Cause.** A store first deleted the unused files of its last run 30 s after its start, in case their slots came back to it.

**Fix.** While an erasure is unfinished, it deletes them as soon as it is ready. Otherwise it still waits, so that a rolling restart keeps its caches.

An erasure still did not wait for a store that was down or not yet ready. That is [N1631](N1631-erasure-passes-over-nodes-disks.md).

**Test.** `LeftoverSweepTest.duringAnErasureTheyGoAsSoonAsTheStoreIsReady`.

**Cost.** A store that restarts during an erasure may have to fetch some files again.
