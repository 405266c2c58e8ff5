# N1482: a worker's full disk did not show in the status

**Found** beside [C33](C33-full-disk-plans-endless-rounds.md). Only a failed job or the worker's log told of it.

**Cause.** Only stores put their disks' trouble into their heartbeats.

**Fix.** A worker looks every 2 s, and reports a disk with less than 64 MiB free, or less than its last refused request. Reporting only failed writes would not clear once space is freed on an idle worker.

**Test.** `ScratchFolderTest`.
