# N11: after marks have piled up, no leader can be elected

**Found by** an independent tester, which was a model.

**How it showed.** S3 deleted more slowly than it put, and 14,400 marks piled up. After the leader's restart, elections and restores failed for good with `took longer than 4 s`.

**Cause.** A reader that took over 4 s was never trusted, since it might have filled a deleted mark's place. Only a leader deletes marks, and it did so one at a time.

**Fix.**
- Marks are deleted 16 at a time, one window of numbers after the other, and a failure is logged.
- That order lets a slow candidate prove its claim: the progress mark before it is still there, and none follows within a window. After any other kind of mark, it lists again.

**Tests.** `WitnessTest.aChainThatIsSlowToListStillGetsALeader`, and `aPausedCandidateDoesNotLeadFromBehindAMarkThatCouldNotBeDeleted` for the proof.

**Not taken.** Listing from a known key on, which S3 Express does not offer.

**Cost.** An election still lists every mark, so it is slow while they are piled up.
