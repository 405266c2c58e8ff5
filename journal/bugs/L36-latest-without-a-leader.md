# L36, N1202: a stream said `running` before it had found where a partition starts

**Found by** an independent tester, which was a model.

**How it showed.** A stream with `"startAt": "latest"` was created while one partition had no leader, and said `running`. The 100 records that were then sent to that partition were skipped.
Likewise, just after a reset to `earliest`, a running stream showed `committed` as 0 (N1202).

**Cause.** The catalog stores "latest" or "earliest" until a writer has found the offset, and the state did not look at that.

**Fix.** A stream is `starting` while any of its offsets is still to be found, so the `PUT` and the reset wait for it. A task reports such a partition at once, without waiting out an election, and the stream is then `stalled`.

Records that arrive before the leader is back and has been asked are still skipped. Nobody can say where the log ended earlier, and a search by time would trust the producers' clocks.

**Tests.** `ServedOffsetsTest.aStreamThatHasNotFoundItsStartIsStarting`, and C32's test.
