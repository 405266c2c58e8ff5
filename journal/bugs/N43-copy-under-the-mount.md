# N43: a copy under the mount takes an upload that is then acknowledged

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A copy of the storage, made while nodes ran, lay under the mount point. While the share was away, a push uploaded into it and got 503. Once it was back,
the same `seq` got 200, and the commit named a file that only the copy had.

**Cause.** The copy has the nodes' folders under `.uploads/`, and [L1](L1-appends-into-a-bare-mount-point.md)'s fix knew them by name.

**Fix.** A node knows its folder by device and inode. These may also change when the share is mounted again, so a node that does not recognize the folder repeats
the test by which it joined: the leader writes a probe, and the node must find it. A leader also archives no marks into a folder that lacks them.

**Tests.** `DirectoryObjectStoreTest.anotherFolderAtItsPathIsAnOutage`, and `WholeClusterTest.aCopyAtTheStoragesPathTakesNoUploadAndARemovedFolderForThemIsMadeAgain`.

**Not taken.** A file's change time tells `cp` from a remount, but a snapshot keeps it. Holding the folder open makes `umount` fail.

**Limits.** A copy that has the leader's very last mark is the storage from then on. A snapshot that is mounted in the share's place, under the same device number, passes for it.

**Cost.** One more `stat` for each upload, and two a second on each node. After a remount, writes wait for up to half a second more.

**The marked test** of what is left is `DirectoryObjectStoreTest.soIsASnapshotWithTheSameDeviceAndInodes`. It mounts nothing, and takes the later files out of the same folder.
