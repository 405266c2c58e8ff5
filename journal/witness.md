# Object storage witnesses the metadata log

## Problem

Raft assumes that a disk keeps what it synced. Commit on A and B, put B's disk back to an earlier
copy, and stop A: B and the lagging C elect a leader without the commit. A replica can't tell a
rollback from a clean restart, yet replicas with intact disks should resume with no operator.

With the witness's log check taken out, the steps of `LostDiskTest`'s first case elected a leader
that had 10 of 20 acknowledged batches.

## Options

These were weighed by reasoning. Only the last was built.

| option | drawback |
| --- | --- |
| A restarted replica may not vote until a leader has caught it up | After two or three crash together, nobody votes. |
| The same, but all replicas together may resume | A majority of intact disks is not enough. |
| Record each start in object storage | A copy taken from a running process has the latest start. |
| Record the position now and then, or only while a replica lags | Two rolled-back disks lose what came after the last record. |
| Overwrite one object with the position before each acknowledgement | A paused leader can write and acknowledge after its successor has read. Checking for that takes a second round trip, and a late put can move the record back. |
| A chain of numbered marks, each made with `putIfAbsent` | One put on every commit's path. |

In the chain, a candidate claims its term by taking the next number, which is the one that the old
leader needs. So one put records an entry and shows that nobody has taken over. A term has one
claim, so a vote that is forgotten and given again is harmless. A restore uses the same chain to end
an incarnation.

A mark is written after Raft has committed the entry. Written before, it could name an entry that no
majority holds, and intact disks would not resume. The price is that a replica may have applied an
entry that a rollback elsewhere then erases. Nobody has heard of that entry, and the replica sees
the contradiction in the next append, sets its folder aside and starts over.

## Cost on S3

Reasoned, not measured. Marks are written one at a time and each covers all entries before it, so
throughput does not suffer, but a commit waits for one to two puts. With puts of tens of
milliseconds, a p99 of 25 ms is out of reach there. An append has already waited for the put of its
own file. A busy leader makes one put for each put's latency, at most 200 a second, and an idle one
makes 4. An object storage outage also stops elections.

## What Ratis 3.3.0 does

From its source.

| finding | answer |
| --- | --- |
| A new leader at once appends an entry of its term, so its log then looks newest. | The witness is asked before a granted vote reaches Ratis. A sole replica, which asks for no vote, compares only our own entries. |
| A follower's match index only rises, so one that forgot entries is never sent them again in that term. | The leader replaces that follower's appender. |
| A candidate with commits ignores a voter with an empty log. | The voter's last entry is left out of the reply, so one intact and one empty disk resume. |
| The default appender sends no heartbeat while a follower syncs, so two slow disks depose the leader. | The transport sends bare heartbeats meanwhile. |
| Snapshots are taken on the applying thread, and a received one is not synced. | We write and sync our own. |
| The commit index is kept by adding a log entry after each commit. | Turned off. The witness says how far a restarted replica may apply, even with no leader. |

Most of these need a hand on Ratis's messages, so they travel over our own RPC instead of gRPC. That
also gives Raft the cluster's TLS, and keeps addresses out of the log: a dead replica is replaced
under its own name, with no change of membership.

## Full disks during an election

The test of full disks under every replica passed on 32 cores. On two it never recovered, because an election had
begun while the disks were full. The log files were cut off by the same limit, so the folders had to tell:
two replicas had a `raft-meta` of 0 bytes and a whole log, and the third had set its folder aside.

We inferred two faults from that, and a test that forces such an election waited 180 s in vain before the fix. A candidate that cannot save its term ends its election, and stays a candidate that never
asks again. And Ratis renames the failed, empty record into place, after which it refuses the folder. With every folder
refused, only a restore would have helped, and that loses up to a minute.

A replica now reopens its log when it has been a candidate for some seconds without asking for a vote, and first refills an
empty record with the witness's term. Plain Raft could not forget a vote so. Here the witness lets only one replica claim a term.

## Marks carry their entries

With every replica's disk gone, a restore lost what came after the last backup: up to a minute of acknowledged pushes. Yet each commit already waited for
a put that named it. Weighed by reasoning:

| option | drawback |
| --- | --- |
| Back up more often | A backup is the whole catalog, and some loss remains. |
| Ship the log each second, off the commit's path | A second's loss remains. |
| Entries in the marks, kept until a backup | Up to 24,000 marks, and an election lists them all. |
| Entries in the marks, gathered into one object before the marks are deleted | One more put every 5 s. |

The last was built. An election reads only a mark's first kilobyte, since one entry may be 15 MiB. Followers also keep the entries that they have not heard to be
witnessed, because a new leader's first mark covers them. Two gaps remain, each until the next backup: over 64 MiB of entries that wait through an outage, and a leader that
has such entries only inside a snapshot. A restore then stops at the gap and reports the loss. A trial of the upgrade found a third: the backup was 0.1.0's, whose marks have no entries. So a leader takes a backup at once if the latest is older than its process. The new format also gave marks a checksum.

[Elections](storage-trouble.md#elections) have since moved the claim from the vote to the pre-vote.
