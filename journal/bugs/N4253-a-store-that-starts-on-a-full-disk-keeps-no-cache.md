# N4253: a store that starts on a full disk is not named, and keeps no cache

**Open.**

**Found by** an independent tester (a model), on real processes, each on a small file system of its own.

**How it showed.** One of two stores started in an empty folder of a full disk, and the status had no problem. The disk was freed, and the other store was killed. After 30 s, 20 of 20 queries still waited for object storage. The answers were right.

**Cause,** from the code. `StoreNode` sizes the cache once, by the room that it finds. With no room it loads nothing ahead, so no write fails, and `DiskCopies.problem` reports only failed writes.

**Test.** `NoRoomAtTheStartTest`, which covers the missing report.
