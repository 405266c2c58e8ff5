# C44, N1483: a wide export killed its worker, and three things were counted too low

**Found by** reading, after [C26](C26-one-query-kills-every-store.md). C44 was then shown on real processes.

**How it showed.** Two exports of `UPPER(s)` in 4,096 columns, over 8,000 short rows, ran a worker with 512 MiB out of memory.

**Cause.** A streaming scan hands its rows on between batches of 1,024. Each text column numbers its own strings, at 80 KiB a batch, so one batch took over 300 MiB.

**Fix.** A batch is added 131,072 text cells at a time, and may be drained in between. Counting those rows against the limit was the other option, but it would refuse exports that now succeed.

| N1483 | Was counted | Is counted |
| --- | --- | --- |
| A query's or an expression's string with a character beyond Latin-1 | One byte a character | Two, as Java keeps it |
| A full KLL sketch | 40 × `k` bytes | 72 × `k` and 7,680, with the sorted copy that a result leaves in it |
| An exact sum that no long holds | 140 bytes | By its digits, of which it may have 4,000 |

**Tests.** `RowsAndLimitsTest.aWideStreamIsDrainedWithinABatch` and `ManyCallsTest.whatWasCountedTooLow`.

**Cost.** Queries on such text meet their limit up to twice as soon. Each new string of a scan is looked at once more, which was not timed.

**Left as it is.** Finished rows, such as a writer's, still count one byte a character.
