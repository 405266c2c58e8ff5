# Rolling upgrades

**Problem.** Each upgrade so far stopped every node, and the last had no way back. A greeting with any other version closed the connection,
and a new leader wrote its own rules at once, which stopped the old replicas.

## One number

Messages, rules and stored formats share one version, the protocol. Three numbers would allow combinations that no release has and no test runs.
It took over the number of the rules, which log entries and snapshots already carried.

## Messages

| Option | Why not, or why |
| --- | --- |
| Protobuf for everything | About 50 calls and 275 types to rewrite, and the hot ones are packed by hand on purpose. It also skips unknown fields, which is wrong for commands. |
| Everybody speaks the old version until the upgrade is finalized | The simplest. But new messages would first run just when the way back has gone. |
| A version for each connection | A request is encoded on the caller's thread, before its connection may exist. The peer may also go back between the two. |
| **Greetings give a range, and each request names its version** | Chosen. It costs a byte and a map lookup for each call, which we did not time. Calls before the greeting use the cluster's version. |

**Our first idea was wrong:** that Smile's habit of skipping unknown fields makes records safe to extend. That holds for a status. But a command enters the log as it was sent,
so a new replica would keep a new field of a table, an old one would drop it, and their digests would stop one of them. An old store that skipped a field of a plan would give a wrong answer.
So commands and plans are read strictly. A new leader also refuses whatever is marked `@Since` a later protocol, in one place, so that no feature needs a gate of its own.

Strict reading at once failed every aggregate: Jackson had been sending `isRepeatable()` as a field that nobody read. Records now write their components alone.

## Finalizing

| Question | Choice | The alternative's fault |
| --- | --- | --- |
| Who decides? | The catalog, by a command that looks at the open sessions | If only the leader looked, an old node could join between its look and the commit. |
| By itself, once all nodes are new? | No | The way back would close just as the new release met its load. |
| How does an old node learn of it? | From an object in storage, before it listens | From its peers it learns nothing without quorum. An old replica would take a new snapshot for damage, and set its folder aside. |
| The object first, or the commit? | The commit. Each new leader makes the two match. | A refused command would leave an object that bars the way back. |
| The version in the timeline? | No. Nodes read the object each second during an upgrade. | It would suit the simulation better, but changes every delta, for a fact that only rises and may safely arrive late. |

The full stop from 0.3.0 needs no code of its own. A leader never writes below its release's oldest protocol, and for 0.4.0 that is also its newest.

## The test for breaking changes

| Option | Why not, or why |
| --- | --- |
| Frozen bytes of sample messages | Samples need writing for each type, since constructors check their arguments. A new enum constant, or a type with no sample, passes unseen. |
| Running the last release's jars | The best evidence, but the repository would hold or fetch 125 MB, and it covers only what the test's load sends. |
| **A frozen list of facts, read from the classes** | Chosen. It found 51 calls, 275 types, 867 fields, 129 constants and 152 hand-packed methods, with nothing listed by hand but six roots. |

For hand-packed bytes, a fact is the sequence of reads or writes in a method's bytecode. So a harmless rewrite of such a method fails the test too, and its line must be corrected by hand.
The timeline's packers use plain arithmetic, so a hash of their code is frozen.
On a small protocol that is compiled with one change at a time, it reports all 21 breaking changes and passes all 7 safe ones.
As a trial we also froze the real code, swapped two longs of a scan's request, and added a field to the state. It reported both.

`FrozenRulesTest` could not have caught a new field of the state, since it digests both sides with the same build. So the digests themselves are frozen too.

## A second release to roll to

A setting that fakes another version would ship in the product, and would test only itself. The audit instead edits a copy of the sources and compiles it.
In that release every request and reply has another layout, a record has another field, each tick changes the state, the snapshot has another field, and there is a new command.
It writes no new segment format, so that path has never run. The simulation has no mixed cluster.

The first such build was finalized "at protocol 4" with old nodes running. Only the edited files had been compiled, and the others had the old constant built in.

## Runs

| Run | Queries in the rolls | Failed | Marked | p99 before | p99 during |
| --- | --- | --- | --- | --- | --- |
| 12 nodes with no warm-up, 2% of the load, six busy cores | 4,106 | 0 | 0 | 60 ms | 218 ms |
| The same, to its end | 4,858 | 0 | 0 | 62 ms | 253 ms |

The first run ended early by a fault of the audit's own: its last restart used the old release, which refused to start.
Both **missed the goal** that the p99 at most doubles, and the second held every other check. Their nodes joined cold, and started on the cores that served the queries.
A run at 15% of the load, with warm-ups, ran out of its time before the first zone was done, and gave no verdict. It was unwell from its start:
warm-ups timed out, and later writers lost their sessions. The machine's load was over 200, but we did not prove that to be the cause.
So the roll has not been measured at the standard load.
