# N4251: an heir with a slow clock rejects rows that queries have shown

**Open.**

**Found by** an independent tester (a model), on real processes, of which one had a clock that was two hours slow.

**How it showed.** A table had a `maxFuture` of an hour. Queries counted 100 live rows, their writer was killed, and then queries counted 0, neither partial nor lagging. The records were rejected and kept, and the answer had `X-Varve-Rejected`.

**Cause,** from the code. `ChunkDecoder.parseAll` holds the records that an heir owes to `maxFuture` by the heir's own clock. `StreamTask.readingMillis` spares them only from retention's horizon.

**Test.** `SlowHeirTest`.
