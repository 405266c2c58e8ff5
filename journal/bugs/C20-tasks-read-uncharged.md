# C20: many tasks with long records killed a writer

**Found by** a reviewer, which was a model, while looking into a failed run of CI.

**How it showed.** On a heap of 448 MiB, 16 tasks that read legal records of 4 MB ended the writer within seconds. 8 did not.

**Cause.** Only published rows were counted. Each task fetched, inflated and decoded first, and could pass its share by a whole chunk. It also kept several copies of its longest record while idle:
16 MB of characters in its decoder, the last value for a fingerprint, and the last reply in Kafka's selector.

**Fix.** `ReadMemory` is one budget for a writer, a quarter of its heap. A reply takes its bytes when its length has been read, a Snappy block before it is inflated, and a record eight times its length before
it is copied out. The task keeps four times whatever it holds beyond its share, until that is committed. The idle copies are dropped.

Waiting while holding memory could deadlock, so the three stages have their own parts and an order. A task waits only for a stage beyond all that it holds, and gets anything else at once. A paused task
gives up its replies if another has waited a second, since a stream can stall for good.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Reserve the worst case before each fetch | A quiet task waits 4 s in a fetch, so three would use up the budget. A reply has no useful bound either. |
| One undivided pool | Replies could fill it, and then none could be decoded. |
| Let the selector mute a channel that has no memory | A muted channel looks like a silent broker to the link's timers. Blocking in the poll does not. |
| Give memory back once a chunk is published | 48 rows of 4 MB, and their copies for stores and files, are more than the heap. |

**Left.** A task whose allocation or commit is refused keeps its memory meanwhile, so the writer's other streams may wait. Replies from a task's further brokers can overdraw their part. zstd's window is outside the heap, and is not counted.

**Tests.** `MemorySweepTest.manyTasksThatAllReadTheLongestRecords`, `ReadMemoryTest`, and `FetchedLogTest`, which now reads every format with harvests that end early.

**Cost.** Three comparisons for a record, and a lock for each 128 KiB of them.

**The marked test** of what is left is `ReadMemoryTest.furtherBrokersRepliesStayWithinTheBudget`. No test shows zstd's window.
