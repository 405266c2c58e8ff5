# N1500: a paused candidate claims a term behind a mark that came back

**Found by** an independent tester, which was a model, as a lead from [E16](E16-late-mark-outlives-an-erasure.md). It showed in a unit test, and has not been seen on processes.

**How it showed.** A candidate read mark 4 and was paused. The leader went on, and deleted its old marks. A delayed request stored mark 4 again. The candidate then put mark 5, and took it for the last.
With votes from replicas that had forgotten their logs, it could have led without acknowledged commits.

**Cause.** `Chain.endsAt` took a surviving predecessor as proof that nothing after it had been deleted.

**Fix.** A listing must also show no later mark. The old checks stay, since a slow listing of a folder can miss marks that come and go.
`Witness.end` makes the same assumption after a slow listing, but no claim rests on it, and S3 lists in order and so cannot miss the last mark.

**Test.** `WitnessTest.aPausedCandidateDoesNotLeadFromBehindAMarkThatCameBack`.

**Cost.** A claim that has already taken over 4 s lists the marks once more.
