# C3: small segments filled a store's direct memory

**Found by** an independent tester, which was a model. With 20 days of minute buckets, stores had no memory for network buffers, and every query
timed out, also after a restart.

**Cause.** Segments under 32 KiB were kept whole in direct memory, and only the disk's size bounded them.

**Fix.** They get a quarter of that memory, and the rest go to the disk cache like any other. Evicting them would not have done, since one
query holds all its segments at once. Two more things grew with the segments:

- An object was read from its first wanted segment to its last in one request, into the heap. A request takes 2 MiB at most.
- An open segment took 40 bytes of heap a column, or 400 MB for 10,000 buckets of 1,000 columns. Entries past the 48th column are read in place.

A store whose direct memory is used up in some other way says `not ready`.

**Test.** `DirectMemoryTest`, `SegmentCacheTest.smallSegmentsBeyondTheirMemoryGoToTheDisk`, and `MemorySweepTest.manyBuckets`.

**Cost.** Small segments beyond their share take a file and pages each. A large pack takes several requests.
