# N45: a missing last mark stops every replica (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** With the newest object of `meta/witness/` deleted, all replicas exit though their logs are whole, and advise emptying them. 0.2.0 went on. After a damaged last mark, the same happens if the one term that follows fails before its first progress mark.

**Cause.** `Mark.isOutdatedBy`, of L12's fix, takes the storage for a copy. `Mark.claimed` copies the position of the last readable mark, which is behind what every replica has heard.

No fix has been tried, and there is no test yet.
