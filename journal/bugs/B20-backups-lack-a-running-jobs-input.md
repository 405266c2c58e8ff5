# B20: backups and copies lack the files that a running job reads

**Found by** an independent tester, which was a model.

**How it showed.** A `REPLACE` read another table, whose files a merge then rewrote. After `restore --to` or `--force`, the job failed on a missing object. `verify` had found no fault.

**Cause.** A restore runs such a job again on the input that its first lock pinned. `NeededFile` left that input out, and collection let go of it when the lock ended, whatever backups had been taken meanwhile.

**Fix.** `NeededFile.rereadsItsInput` says which jobs need their input again. Restores, copies and `verify` list that input, and collection keeps it as it keeps a deleted snapshot: for the grace, and while a backup from the job's time remains.
Collection still counts references, since it runs in the catalog's log and cannot read old states. Dating the files anew when a lock lets go of them was rejected, as overlapping locks would pass them on for ever.

**Test.** `NeededFileTest`, which compares a backup's needed files with what collection leaves.

**Cost.** Those files stay a minute or two longer. Keeping them needs version 5 of the rules, and `verify` may report that a backup from before lacks some.
