# Versioning the catalog's rules

**Problem.** The log holds commands, and each replica decides them again. Release 0.1.0 had no way to
change a rule or a constant: its log, replayed by later code, would reach another state and condemn
other files, and nothing would notice. This was found by reading, before any rule had changed.

**Options.**

| option | why not, or why |
| --- | --- |
| Log effects instead of commands, as KRaft does | The right end state, but every rule would need a record type, and the released logs would still need the released rules. |
| Keep a frozen copy of the whole package for each version | 4,700 lines a release. |
| A version in each entry, and a branch where a rule differs | Chosen. The entry's format byte already said 1, so released logs name their rules as they are, and a released replica refuses a new entry. |

Branches are easy to forget, so the release's own code recorded the logs of the timeline's tests: each
outcome, and four snapshots a log, in 1 MB. Bounds such as 250,000 producers are out of such logs' reach,
so the recording also holds the constants' values.

**Comparing replicas.** A digest in the log, written by the leader, would also check a sole replica's
replay. But a wrong leader would then stop both right followers, and the digest would tie old logs to the
snapshot format of their day. Replicas ask each other instead, and the majority wins. A digest that is
updated with each change would need a hash in every node of every index, paid on the commit path. One
pass over an immutable image every 30 s, on its own thread, costs what a backup costs and commits nothing.

Two things in the state were not the same on all replicas. A pinned timeline is written as a delta that
is found by object identity, so the digest takes only its commit. And the outcome of a command that hit a
bug held the exception's message, which the JVM drops once the code is hot. It now holds the class.
