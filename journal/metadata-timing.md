# Elections, leases and restarts

All figures are single runs of `bin/varve bench metadata` on a busy 32-core machine, unless stated.

## Elections

Commits should resume within 1.5 s of losing the leader, and a busy machine should not keep electing.

A Ratis follower sleeps for a whole timeout and then looks at the last contact, so it can take two
timeouts to notice a dead leader. With timeouts of 350 to 525 ms, the slowest commit took 1,406 ms
through a pause and 1,329 ms through a kill. With 250 to 375 ms, two runs gave 728 and 589 ms, and
1,138 and 1,140 ms.

A whole cluster, Kafka and the load were then pinned to two cores that they saturated. The first
leader lost its term while the JVMs were starting. No election and no lost session followed in the
run. An earlier try at twice the load saw many of both, but the machine ran out of memory during it,
so it settles nothing.

A paused leader breaks no connection. Clients therefore ask who leads once a call is 250 ms overdue,
instead of waiting for it to time out.

## Leases

Reasoned only. Heartbeats through the log would cost 2,500 commands a second at 1,000 nodes, so they
stay in the leader's memory and only an expiry is a command. The leader starts all leases afresh
whenever it has gone 400 ms without checking them with a majority behind it. That one rule covers
its own pause and a lost quorum. Only writers get the short lease of 2 s: a store is covered by its
second copy meanwhile, and a false alarm would move its files or restart a worker's job.

## Restarts

With 1,500,000 segments, a replica first took 16.9 s to restart and a new node 10.3 s to load the
timeline. The guess was heap growth, but a fixed 4 GiB heap read a snapshot no faster. A profile
pointed at Jackson's reflective record creators. Hand-written readers for three records (`Packing`)
cut reading a snapshot from 5.6 s to 2.5 s of CPU. Snapshots were also made twice as frequent, and a
second checksum pass was dropped. Two later runs restarted a replica in 7.6 s and 11.1 s.

## A leader whose disk hangs

Ratis commits nothing that the leader has not synced itself, and heartbeats need no disk, so such a
leader stayed while every write failed. Stepping down through Ratis writes the term to that same
disk. So the transport falls silent instead, and the others elect as if it had died. A timeout on
the leader's own syncs was rejected by reasoning: on a shared, busy disk it would hold elections that
gain nothing. The leader is compared with a majority of the others. `StuckDiskTest` holds up the
log's writing thread; no real disk was hung.
