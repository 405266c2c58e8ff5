# N4323: each task kept about 13 MB after a backlog

**Found by** an independent tester (a model), on 0.6.0. A writer of 640 MiB died at its 46th stream, though all had caught up.

**Cause.** Each of a task's readers kept buffers as large as its largest slice, outside any budget.

**Fix.** A task lets them go at its first empty fetch after a large one. They are still not charged while it reads.

**Test.** `ChunkDecoderTest.aQuietTaskLetsItsBuffersGo`.
