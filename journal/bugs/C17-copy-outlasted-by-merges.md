# C17: `restore --to` fails if the copy takes over a minute

**Found by** an independent tester, which was a model.

**How it showed.** Under steady pushes, a copy that took 70 s lacked segments. A second run began from nothing, and lacked others.

**Cause.** Nothing pinned the state that it copied, and merges hide the newest files at once.

**Fix.** The command puts a hold in `meta/holds/`, and renews it. The leader looks every 5 s, well within the files' grace, and pins that commit as it does a backup's.
A held backup is not rotated. A second run skips the files that are there.

**Tests.** `RestoreModelTest` pauses a copy for 200 s, in which its files are merged away.

**Not taken.** Asking the leader for a backup would push an older one out, and needs a link to it.

**Cost.** One listing every 5 s. A killed copy keeps files, and delays an erasure, for up to ten minutes.
