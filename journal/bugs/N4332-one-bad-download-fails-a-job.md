# N4332: one bad download failed a job

**Found by** an independent tester (a model), on 0.6.0. A proxy changed one byte of one reply, or answered one read with 404, and a `DELETE` failed for good.

**Cause.** Only stores asked twice. A worker blamed the segment at the first failure, in jobs, merges, rollups and seals alike.

**Fix.** `Inputs`, which they all use, reads the entries that seem lost once more. That costs one more request for a segment that really is.

**Test.** `MergesTest.oneBadReplyIsNoDamage`.
