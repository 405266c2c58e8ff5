# A copy of storage must not call its original

A plain copy of object storage has the cluster's id, and the addresses of its nodes. Without a leader, a router on the copy took its timeline from a backup, found the original's nodes in it, and followed them (N2102).
`verify` did the same, and reported the original's later commits as faults of the copy.

Reading found three more ways to the original: a restore asks the catalog's nodes what they have seen, a router without a leader links to stores that are gone, and every node follows `meta/replicas/`.

| Option | Verdict |
| --- | --- |
| Prove shared storage to the peer with a probe | That is already a call, and needs a peer that can write. Not built. |
| One recorded location of the storage | Machines may spell it differently, and another region may use the same path. Not built. |
| The identity of `meta/cluster-id` as a file | A remount changes an inode, and replication keeps an object's tag and time. Not built. |
| Never use stored addresses | A router that starts while all replicas are down could then serve nothing. Not built. |
| Each admitted node notes its own settings | Built, as `Home`. |

A note stands for one pair of the storage's location and one replica's address. One match is enough, so a file in which some replicas have moved is still at home.
Only a process whose storage a leader has proved writes notes. A follower writes none, since it might be on a copy itself.

A wrong "copy" costs only the fallback without quorum, and the moves, until that node is admitted. A restore with such settings deletes the moves, so nodes' files should name the replicas' present addresses by then.

**What it does not cover.** Storage that has no notes is trusted as before, or a node with an outdated address could not be upgraded. A clone that includes the replicas' disks leads at once, with the original's sessions until their leases end.
A copy keeps the cluster's id through a restore, so that a cluster can go on from a copy with its nodes' folders. A standby will need an id of its own, or a fence.
