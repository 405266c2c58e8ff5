# N4310: a promotion went ahead when its catch-up had failed

**Found by** an independent tester (a model), on 0.6.0. `promote --from` printed `The standby could not catch up`, then `Promoted`, and exited with 0. It lost 900 of 1,000 rows for one bad file of another table,
all 21,000 rows of 40 s behind storage that took 350 ms a request, and 900 rows after a first run had failed on its temporary folder.

**Cause.** The catch-up was one round of a follower, for 10 s at most, and every failure was swallowed. That came from the thought that the original may be what is down, so a promotion must not wait for it.
But the operator can say that by leaving out `--from`. The round also obeyed the fence that a failed promotion had put, and ignored `--accept-loss`.

**Fix.** `Failover` runs rounds for as long as they copy anything, and otherwise refuses. Its follower deletes nothing, so it may go past the fence. See [the design](../failing-safe.md).

**Cost.** A script that always passes `--from` must run again without it when the original is out of reach, which takes up to 30 s to find out.

**Tests.** In `StandbyTest`, `aFailoverThatIsStoppedAtAnyRequestLosesNothing` and `aFailoverLosesOnlyTheBadFileAndOnlyIfThatIsAccepted`.
