# Work that fills a heap is not handed on for ever

**Problem.** Three rounds each found queries, jobs or records that ran a node out of memory ([C26](bugs/C26-one-query-kills-every-store.md), [C27](bugs/C27-rows-outgrow-their-records.md)).
The cluster then gave them to the next node, as it must after any crash, until none was left. Each such allocation can be charged once it is known. This is for those that are not known yet.

A kill must not look like such a death, since no query may fail for one. And a full heap stalls every thread, so having been running is little evidence.

| Option | Verdict |
| --- | --- |
| Count the nodes that were lost under some work. | A guess. The loss of a zone, or two kills in a row, would fail innocent queries, and could reject good records. |
| Catch `OutOfMemoryError` around the work. | It may be thrown in any thread, and futures swallow it. A writer that lived on with half an update could commit it. |
| Cancel the largest work when the heap is nearly full. | Uncounted allocations happen between two checks, by their nature. |
| Have the JVM write a crash report, with the work in its threads' names. | It would put memory and the environment on disk, and names only the thread that asked last. |
| Start a small JVM at the death, to tell the cluster. | It needs the node's secrets, and memory that a container may not have. |
| **Keep a note of suspects, and have the JVM mark it.** | Chosen. |

Only the last was built, so the others have no numbers.

## How it works

- A scan's and a job's steps add up what their threads allocate. A thread looks every 10 ms while anything runs. Records are too many to measure each, so only one that two looks find is measured.
- Work that has allocated a sixteenth of the heap is *suspect*. Its name goes into a file, without any of the users' values.
- Most of that may be garbage. So stores and workers also watch what collections leave. If that grows by a third of the heap under some suspects, the file names only the youngest of them.
- `-XX:OnOutOfMemoryError` has a shell create an empty file beside that. No kill does.
- A node that starts and finds both *blames* the suspects, and tells the other nodes of its role. The catalog does not change.

A router moves a query in milliseconds, long before its store is back. So a store tells routers at once of a scan under which its heap has grown so. A query ends when two stores that said so, for the same shards, are lost under it.
One is not enough, since one kill must fail nothing. The first version [went by allocation alone](bugs/N1486-garbage-counts-as-guilt.md).

A blamed record is rejected, which keeps it and lets the stream go on. Stopping its partition was the other choice, but the reset past it would also skip the uncommitted records before it.
An heir never rejects a record that queries have shown, by the means of [W67](bugs/W67-heir-rejects-shown-rows.md).

## A trial

A build without the charges of C26 and C27 ran with heaps of 512 MiB, once. A script restarted the dead.

| Work | Nodes of its role | Deaths | End |
| --- | --- | --- | --- |
| A query, sent three times | 4 | 2, both at the first | 413 each time. A light query was answered after each. |
| An export | 3 | 2 | Failed, with the worker's name |
| A record, and its replay | 3 | 1 | Rejected. The records around it were stored. |

## Merges, seals, rollups, batches and parts

The cluster hands these on too: a router gives a batch or a part to three nodes within milliseconds, and merges and seals pass from worker to worker and then to the stores. The code calls them *routine* work.

| Question | Options | Choice |
| --- | --- | --- |
| Who is blamed if a merge ran beside a job? | The youngest, as among jobs. But merges begin every second, so one would always take a guilty job's blame. | Routine work counts only while no query, job or record is suspect. So those are treated exactly as before. |
| What is a merge called? | Its bucket: one false blame would stop the newest hour's merges for 10 minutes. Its task: the next attempt has more inputs. | Each input has a name, and only those wait. |
| Who stops it before the first node is back? | The router, as for queries. That would serve batches and parts, but no merge. | A node tells those that may take over under which work its heap is filling, and takes that back when the work ends. The dead cannot. Two such warnings bar the work. |
| What does a blamed seal do? | Wait: an inbox is sealed in order, so one false blame would stop a table. | Its commits are sealed one at a time. Only a commit that fills a heap alone waits. |
| What does a barred batch get? | 413 would say that it is not stored, while a node that warned may yet store it. | 503 after warnings, and 413 after a death. A stored batch is still answered as a duplicate. |

A build with an endless allocation in each place ran with heaps of 512 MiB on a very busy machine, once each. Nodes then warned [earlier than now](bugs/N1881-kills-bar-a-sound-batch.md).

| Work | Nodes of its role | Restarted | Deaths | End |
| --- | --- | --- | --- | --- |
| A batch, sent twice a second | 4 | No | 2 | 503 |
| The same | 4 | Yes | 2 | 503, and then 413 |
| A merge | 4 | No | 2 | 24 segments, after about 100 appends |
| The same | 1 | Yes | 2, of which one was a store that stood in | 26 segments |
| A seal | 4 | No | 2 | The seal waited. |
| The same | 1 | Yes | 2 | The same |

On the unpatched build with the same heaps, 18 kills of writers and workers, two at a time, fell among batches of 150,000 and 300,000 rows. All 155 got 200 at once, nothing was blamed, and the counts were exact.

**The first trial of a merge failed,** and killed three workers of three. Only the merge's own pool was watched, but inputs are opened on the threads that fetch them. The unit tests had passed.

## Costs and gaps

- Each step of a scan or job reads its thread's counter twice, and each record takes one more store to memory. A busy node wakes one more thread 100 times a second. None of this was timed.
- Nothing tells who kept the memory. An innocent job or query that began just after the guilty one is blamed in its place, and the guilty one at the next death. If no growth was seen, all suspects are blamed.
- A job that is submitted again has a new id, and is not blamed.
- Jobs and records are blamed only when the node is back on its folder. A writer skips its warm-up for that.
- One huge allocation can come before any look.
- Blame lasts 10 minutes. A merge or a seal that still fills a heap then costs one or two more deaths each time.
- Each worker keeps a connection to every worker and store, and each writer to every writer, so that a warning need not open one.
- Routers are not watched: no node takes over their work, and much of it runs on virtual threads, whose allocations the JVM does not count.
- Nor are a stream's commit, a writer's joining of scattered batches, or a store's loading of segments and layouts. Those are handed on.
