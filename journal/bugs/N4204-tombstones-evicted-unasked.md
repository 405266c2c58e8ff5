# N4204: later erasures evicted an earlier tombstone unasked

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** After erasures of 1,050,000 other rows, an erased person's event was stored again. No job said so.

**Cause.** The catalog made room by dropping the oldest digests.

**Fix.** Only spare sums give way unasked. An erasure that would evict a digest, or leave a row without one, fails unless it has `acceptLoss`. A swap or a new definition that lacks room is refused.

**Cost.** The bound is still a million, so a cluster that has erased about 500,000 rows must delete tombstones or accept the loss. The job learns that only at its commit. Files in object storage would have no bound, but [streams would have to wait for them](../tombstones.md#where-it-is-checked).

**Test.** `ErasureRulesTest.noTombstoneIsEvictedOrLeftOutUnasked`.
