# N4251: an heir with a slow clock rejects rows that queries have shown

**Found by** an independent tester (a model), on real processes, of which one had a clock that was two hours slow.

**How it showed.** A table had a `maxFuture` of an hour. Queries counted 100 live rows, their writer was killed, and then queries counted 0, neither partial nor lagging. The records were rejected and kept, and the answer had `X-Varve-Rejected`.

**Cause,** from the code. `ChunkDecoder.parseAll` holds the records that an heir owes to `maxFuture` by the heir's own clock. `StreamTask.readingMillis` spares them only from retention's horizon.

**Fix.** A task finds a record too far ahead only if both its own clock and metadata's say so, as it already did for one that is too old. Sparing all owed records instead would let misdated ones in after each crash, since nothing records which of them the predecessor had rejected.

**What is left.** A predecessor whose clock is fast shows rows that are truly beyond `maxFuture`. That is N4751.

**Test.** `SlowHeirTest`.
