# N4333: several jobs together fill a store's heap (open)

**Found by** an independent tester (a model), on 0.6.0. Two loads of a month of minute buckets with 48 strings killed a store of 307 MiB, at under 86,400 segments.

**Cause.** It is what [N260](N260-more-segments-than-heaps-hold.md) left. An open segment takes heap that no budget counts, and only one job's segments are bounded.
The [bound on segments that wait for merges](../merges-in-turn.md) does not apply, since each of these is alone in its bucket.

**Not tried,** for lack of time. The cache would have to charge each open segment to the heap, close those beyond that, and read a larger scan in waves.

**Test.** `ManySegmentsTest.norDoSeveralJobsTogether`.
