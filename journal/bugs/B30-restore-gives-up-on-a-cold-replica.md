# B30: a restore gave up on a replica that had just started

**Found by** CI on a machine with four times as much work as cores. In `RestoreTest`, `restore` said that an emptied replica "may hold every acknowledged commit",
and changed nothing. Its message offers `--force`, which would have given up commits without need.

**Cause.** It gave each replica 2 s to answer, as running replicas give each other. But those ask again, and the command asks once. It is also the first call of
two JVMs that have just started. We did not trace which of the two was slow.

**Fix.** It waits 20 s. Only a replica that hangs makes it wait that long, since one that is down refuses the connection.

**Test.** `RestoreGuardTest`.
