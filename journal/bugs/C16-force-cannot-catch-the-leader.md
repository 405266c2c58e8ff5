# C16: `restore --force` cannot catch a busy leader

**Found by** an independent tester, which was a model.

**How it showed.** On storage with 20 ms a request and under steady pushes, it failed 10 times of 10.

**Cause.** It needed a put and a get for each mark, and the leader only a put.

**Fix.** A restore that loses the race puts `meta/give-way`. The leader looks for that twice a second, deletes it, and leaves the next place free for 4 s.

**Tests.** `WitnessTest.aRestoreWinsAgainstALeaderThatIsAlwaysFirst` and `aLeaderGoesOnIfTheRestoreThatItGaveWayToDies`.

**Not taken.** A mark some places ahead would be the last one while the leader still acknowledges commits below it. A call to the leader fails where only storage is in reach.

**Cost.** Two more reads a second by the leader. A restore that is killed just then holds commits up for 4 s.
