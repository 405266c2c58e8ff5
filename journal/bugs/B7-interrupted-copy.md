# B7: an interrupted `restore --to` cannot be run again

**Found by** an independent tester, which was a model.

**How it showed.** Killed after it had written its backup, it then said `The other location already holds a cluster`.

**Cause.** Any object under `meta/` counted as a cluster.

**Fix.** The target is a cluster once it has a mark, which is the copy's last step. Until then `meta/copy-of` says whose files it has, so that only a copy of the same cluster goes on there.

**Tests.** `RestoreModelTest` kills a copy before each of its writes, and runs it again.

**Cost.** A target with files in `data/` from anywhere else is refused.
