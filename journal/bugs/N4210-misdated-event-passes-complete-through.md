# N4210: a misdated event passed `completeThrough`

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** One event of a backlog was dated a year ahead. The snapshot was taken as complete, with 10 of 60 events.

**Cause.** The catalog counted a future event as one of the present.

**Fix.** Writers leave events that are over a minute ahead of their clock out of a partition's progress.

**Cost.** A producer whose clock is always further ahead shows no progress, so its gap must be accepted. An event that is misdated by less cannot be told from a true one.

**Test.** `ChunkDecoderTest.aMisdatedEventIsNoProgressAndEveryRejectKeepsItsTimestamp`.
