# N3100: a backup that had just ended passed for a damaged one

**Seen.** With more seeds than usual, the models of restores and of the standby failed in `StorageLife.goBack` with `WouldLose`. That was first taken for a gap in the model.
Seed 61 of `RestoreModelTest` shows it.

**Cause.** A restore reads its backup, and then asks the leader to hold that commit's files. If it is paused in between, the leader may delete the backup and then the files that only it kept.
The restore changed nothing, and nothing was lost. But it said that files were missing, which points to `--accept-loss` and to a fault of storage. A copy with that flag would have gone on without them.

**Fix.** Missing files of a backup that is no longer stored end the restore as a conflict, as the later check of the same race already did. The model is unchanged.
It would still fail if a stored backup lacked a file.
