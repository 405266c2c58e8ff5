# N4311: the original went on acknowledging after a promotion

**Found by** an independent tester (a model), on 0.6.0. After `promote B --from A`, A confirmed 100 rows that B never got. The manual admitted it.

**Cause.** The promotion fenced only followers.

**Fix.** It adds a `SEAL` mark to the original's witness, and catches up once more. Every release knows that mark, since restores up to 0.2.0 wrote it. `restore` opens a sealed storage again with no loss.
Without `--from` no fix is possible, short of a lease in a third place.

**Cost.** `promote --from` needs the right to write to the original, and is no longer a harmless drill.

**Tests.** In `StandbyTest`, `theOriginalAcknowledgesNothingAfterAFailoverUntilItIsRestored` and `anOriginalThatCannotBeSealedIsLeftOnlyIfThatIsAccepted`.
