# E13: an erasure succeeds while the stored log holds the value

**Found by** an independent tester, which was a model.

**How it showed.** A dry run quoted an address, and an erasure followed just before a backup. When it had succeeded, an object of `meta/log/` still held the dry run's statement.

**Cause.** An object holds about 5 s of entries, and the one that straddles the oldest backup stays. An erasure waited only for older backups to go, and never looked at the log.

**Fix.** Before it confirms an erasure, the leader stores the later part of that object anew and deletes the old one. It then reads the marks and the log, and goes on only if none has an entry up to the erasure's commit. An unreadable object of the log counts as having one.
Waiting for one more backup would have been simpler, but adds `meta.backupSeconds`, which may be an hour.

Another tester showed, as [E16](E16-late-mark-outlives-an-erasure.md), that a delayed request can store a mark again after its leader has deleted it, where it stayed until the next election. That would have made the new check wait as long.
So the leader also deletes each mark that the backup covers, if its successor is gone or a minute old.

Two other places were only read. A store's leftover file that is claimed and never opened is deleted by `CacheSpace.unload`. Sketches and own keys lie in the objects of segments and rollups, which go whole.

**Test.** `ReaperTest.anErasureOutlastsWhatTheStoredLogQuotes`.

**Cost.** Each erasure reads the stored log twice.
