# L16: a restore deletes the files of backups that it lists

**Found by** an independent tester, which was a model.

**How it showed.** After one restore, going back to an older backup that `--dry-run` listed printed `Unreadable`, exited with 0, and left the table at 503.

**Cause.** A restored catalog kept the files of one backup only, since the lost history might have dropped the others. They stayed in storage and
in the list. And a restore went on whatever its own report said.

**Fix.** A restore keeps the pin of each backup that both its state and the current history pin, and that is in storage. The list is what the
current history pins. A state with a file that is missing, short or condemned is refused before anything changes.

**Tests.** `RestoreModelTest` checks the contents and files of every listed backup after each step, and that a restore refuses while a file is missing.

**Cost.** After a restore, one more backup stays until the leader takes its next.
