# A session's silence outlasts elections

Only the leader heard heartbeats, so each election started every lease afresh. While no reign lasted a lease, a hung writer kept its task for good ([N1913](bugs/N1913-elections-keep-a-dead-writer.md)).
Pings from each leader helped only against a writer that refused connections, and took 21 to 96 s.

## Options

| Option | Verdict |
| --- | --- |
| Hand the counts from leader to leader, in the log | A paused leader hands nothing over, and each count would be a commit. Not built. |
| Pulses to every replica, and the leader's own count decides | A replica that a live node could not reach ends that session as soon as it is elected. It failed in a seeded model. |
| Pulses to every replica, and a majority's counts decide | Built. The same model found that a replica must not count while it is paused, or hears no majority. |

The leader's own lease stays. It is quicker in calm weather, and it ends the session of a node that reaches only followers, which can do no work.

## Changes from the model

- **Counting starts half a lease late.** To know that it hears a majority, a replica must call the others. Doing so always would cost an idle cluster 60 calls a second.
  So it calls only while some session is overdue. That also gives a live node a whole lease after any outage, with no rule for that.
- **A replica's own pulse outweighs the others' counts,** which may be up to 400 ms old.
- **A replica takes over the count that a majority has reached.** The first version sent only verdicts. With a replica restarted every 2 s, a majority seldom ran for 3 s together, and seed 163 kept a dead node for over 15 s.
- **Pulses do not wait for the upgrade.** A writer hears of a finalized upgrade up to 4 s late, which is two of its leases. Only the counting waits.
- **A pulse is a call of its own.** An old follower answers a heartbeat with an error, and a new one would have had to as well.

**What was lost (N2560).** The pings went with this change, and the counting waits for the upgrade. So in between, endless elections keep a killed writer's session, which 0.5.0 ended.
Keeping the pings would cost about 70 lines that serve only that window. The test of 0.5.0 stayed, as a known bug.

**It was fixed later** with fewer. Upgraded nodes send pulses anyway, so theirs now count at once. For a writer of 0.5.0, each replica pings, and takes an answer for a pulse. The test was rewritten, since it ran the leader without the count.

## Results

`PulsesTest` runs the real classes on the simulation's hosts and network, with 3 or 5 replicas and 200 seeds for each kind of trouble. No live node's session ended.
The lease is 2 s, and the calm between two troubles lasts 0.75 to 1.6 s.

| Trouble | It lasts up to | A dead node's session lasted up to |
| --- | --- | --- |
| None | | 3.3 s |
| One replica is paused | 3 s | 5.0 s |
| All are paused | 0.9 s | 5.8 s |
| One is killed and started again | 1 s | 8.7 s |
| One is cut off | 6 s | 4.4 s |
| All are paused, or the whole network is down | 6 s | 23.4 s, most of it without a majority |

The main simulation has one stand-in for all replicas, and is unchanged. Its storms already end sessions at any moment.

**Cost.** A node makes one more small call to each replica for each heartbeat. While a replica is down, each node also lists `meta/replicas/` every 3 s, to see whether it has moved.

On real processes, with each new leader paused after a second, a hung writer's stream went on after 7 s. It took 5 s without elections, and had stood still for all 45 s before. The lease was 4 s, and each is one run.
