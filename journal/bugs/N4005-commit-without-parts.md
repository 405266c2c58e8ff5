# N4005: a commit without `parts` emptied the interval

**Found by** an independent tester (a model).

**How it showed.** A replace's only part got 400. Its commit had no body, got 200, and left the hour empty.

**Cause.** Without `parts`, nothing was checked, and an abandoned upload left no trace.

**Fix.** The lock keeps each part that began and was never stored. A commit without `parts` needs at least one part, and none of those.

**Cost.** A program that emptied an interval with no body must give `"parts": 0`. A part that reached no router, or had no number, is still unknown, so only `parts` is exact.

**Tests.** `RepeatsTest.aCommitWithoutPartsNeedsAllThatWereSent`.
