# L36, N1202: a stream said `running` before it had found where a partition starts

**Found by** an independent tester, which was a model.

**How it showed.** A stream with `"startAt": "latest"` was created while one partition had no leader, and said `running`. The 100 records that were then sent to that partition were skipped.
Likewise, just after a reset to `earliest`, a running stream showed `committed` as 0 (N1202).

**Cause.** The catalog stores "latest" or "earliest" until a writer has found the offset, and the state did not look at that.

**Fix.** A stream is `starting` while any of its offsets is still to be found, so the `PUT` and the reset wait for it. A task reports such a partition at once, without waiting out an election, and the stream is then `stalled`.

**Second fix.** The `PUT` still got 200 meanwhile, so a program that went by the status lost the records that it produced next. So did one whose topic did not exist yet, or whose cluster had no writer or could not reach Kafka.
The `PUT` now shares the wait of a reset to `latest`: it gets 200 only once every start is fixed, and otherwise 503 after 8 s.

| Option | Why not |
| --- | --- |
| Search by time later | It trusts the producers' clocks. |
| Keep the leaderless partition's epoch, and later ask where that ended | We had wrongly thought that nobody can tell this. It is exact for a partition without a leader, but does nothing for the other three cases. |
| Read such a partition from its start | It would bring old records, which a backfill may have stored. |
| Fail the stream | A program that ignores the state would skip far more, in all partitions. |

**Cost.** A program that creates such a stream before its topic or its writers must repeat the request.

**Tests.** `UnreadRecordsTest.aStartAtTheEndIsConfirmedOnlyOnceItIsFixed`, `ServedOffsetsTest.aStreamThatHasNotFoundItsStartIsStarting`, and C32's test.
