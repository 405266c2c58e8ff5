# A node must prove that it shares the cluster's storage

## Problem

A writer whose `objects` was a mistyped path made that directory, uploaded into it and was acknowledged. Every query on the hour then
failed. And `restore`, given a replica address where nothing ran, took the silence for "every disk is lost" and rolled a running cluster back.

## Options for the first

Weighed by reasoning. The last two were built.

| option | drawback |
| --- | --- |
| The leader looks for each file before it commits it | A request to storage on every commit's path. |
| An id in storage, compared with one in the catalog when a session opens | A copy of the storage has the id too: a replicated bucket, or a drill's `cp -r`. Replicas need the id before they have a catalog, and Raft's messages pass no catalog rule. |
| The joining node writes an object, and the leader looks for it | It litters the wrong storage, and routers would need the right to write. |
| The leader writes an object under a name that the node draws | One put and one get for each start. |
| The id in each connection's greeting | It says nothing of storage. |

The probe is exact, and the id only words the refusal: no cluster, another, or a copy. The greeting covers what comes later, such as a
port that another cluster has taken over, where session numbers would match by chance.

So the replicas keep the id in a file beside the log, not in the catalog's state, where nothing would read it. A replica writes that file only
once it has been in a quorum. Otherwise a first start with a typo would found a cluster of one, and bind the folder to it.
A replica on a copy passes the comparison of ids. It finds out within 5 s, when its witness is behind what the leader has told it, and then claims no term.

**Upgrade.** Release 0.1.0 has no ids. A replica gives storage one with `putIfAbsent`, unless it has a log while that storage has no witness mark.
What is left open: at that one start, a sole replica that is pointed at another cluster of 0.1.0 cannot tell.

Only a replica without an id makes the directory. Before, any node that started on an unmounted share made `.uploads` there, after which its
running neighbours' uploads succeeded too.

## Restoring

Two kinds of evidence are needed, since each misses a case. The witness must stand still for 3 s, which catches a drill that started empty replicas
of its own. And each replica must say that it lacks the last mark, which catches a cluster that is only stopped.
