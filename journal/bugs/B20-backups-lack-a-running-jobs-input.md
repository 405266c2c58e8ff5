# B20: backups and copies lack the files that a running job reads

**Found by** an independent tester, which was a model.

**How it showed.** A `REPLACE` read another table, whose files a merge then rewrote. After `restore --to` or `--force`, the job failed on a missing object. `verify` had found no fault.

**Cause.** A restore runs such a job again on the input that its first lock pinned. `NeededFile` left that input out, and collection let go of it when the lock ended, whatever backups had been taken meanwhile.

**Fix.** `NeededFile.rereadsItsInput` says which jobs need their input again. Restores, copies and `verify` list that input, and collection keeps it as it keeps a deleted snapshot: for the grace, and while a backup from the job's time remains.
Dating the files anew when a lock lets go of them was rejected, as overlapping locks would pass them on for ever.

**One rule for collection too.** Counts of references now only propose what to delete. The leader's `Clearance` asks `NeededFile` about each condemned object, for the present state and its own latest backups, and keeps what is needed.
So it deletes no object that the counts alone would have kept.

| Option | Why not |
| --- | --- |
| Drop the counts, and delete whatever no state lists | The counts also fence late commands, give queries their grace and time erasures. Every replica must decide those alike, in the log, where it cannot read backups. |
| Read each backup from storage for the check | A large catalog would be on the leader's heap twice. The states that it has backed up itself share their memory with the present one. |

A backup that an earlier leader took is thus kept by the counts alone, for two minutes by default. So are all but the latest four, and those from before an upgrade is finalized.

**What the comparison found.** `FileAudit` compares the two rules on generated states, in both directions, and with a twin catalog that keeps a backup. No needed file lacked a count.
But `NeededFile` left out what a unique table's carry and a rollup's build have staged, so `verify` passed over those. It lists them now.
Three seeds of the model seemed to lose a backup's file. That was the audit's fault: the model had dropped a backup of the twin's commit.

**Tests.** `NeededFileTest`, `ReaperTest.aNeededObjectStaysThoughTheCountsHaveMissedIt`, and `FileAudit` in `ModelTest` and in every seventh seed of the simulation. `-Dsim.auditedShare=1` audits every seed.

**Cost.** A check goes through all segments, and the leader then rests nine times as long, so a large catalog's objects are deleted later. A job's input stays a minute or two longer. Keeping it needs version 5 of the rules, and `verify` may report that a backup from before lacks some.
