# N44: a router on other storage stops the leader (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** A router with a drill's `objects` and production's `meta` starts while no replica leads. The next leader stops, says that storage was rolled back, and advises `restore --force`, which would drop commits. 0.2.0 did not do this.

**Cause.** The router replays the drill's log, and polls with its commit before it is admitted. `RollbackWatch`, of K6's fix, believes any poll.

No fix has been tried, and there is no test yet.

Another cluster's backup in `meta/backups/` does the same: a router that starts without replicas adopts its commit, and stops each leader in turn.
