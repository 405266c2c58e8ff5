# N1561: a stream's first rows waited for hundreds of TLS handshakes

**Found by** the wide audit, whose cold start had 1,202 partial answers in one run and 308 in another. The standard audit, which has no credentials and three stores, had none on the same code.

**Cause.** A store does not poll a task that has no rows, and opened its connection with the first poll. So the first events made 8 stores shake hands with 48 writers, just as
the load began on cold code. A store goes on without a task's rows after 700 ms.

We measured that between two new JVMs on busy cores. So the audit's handshakes may take up to 50 CPU seconds, or less, since its nodes have made a few before.

| The first call on each of | Took | Client's CPU | Server's CPU | The next took |
| --- | --- | --- | --- | --- |
| 8 plain connections | 335 ms | 0.4 s | 0.3 s | 7 ms |
| 8 with TLS | 638 ms | 0.8 s | 0.8 s | 13 ms |
| 48 with TLS | 1,116 ms | 2.0 s | 2.1 s | 30 ms |

**Fix.** A store opens the connection as soon as it hears of the task. In one wide audit each, the median of the first 96 polls of new tasks fell from 560 ms to 52, and their p90 from 1,481 ms to 178.

**It was not enough.** We had hoped that this was the whole cause of those marks. With the fix, the cold start [still failed on a shared machine](K23-partial-without-a-fault.md), where writers' heartbeats came late.

**Test.** `TaskMirrorTest.theLinkToAWriterIsOpenedBeforeItsTaskHasRows`.

**Cost.** An idle connection from each store to each writer that has a task.
