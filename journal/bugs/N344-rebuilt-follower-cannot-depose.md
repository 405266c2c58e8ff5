# N344: a replica whose log was rebuilt could not depose its leader

- **Found by** a tester, which was a model, from Ratis's source. It is one of the assumptions of B17.
- **Showed as** no commits, with two of three replicas running. The third had raised the rebuilt one's term, and died.
- **Cause:** we restart a follower's appender to send its log again. Ratis 3.3.0 takes that follower for "not caught up" from then on, and ignores its term. Its refusals still counted as
  contact, so the leader stayed, and rejected its pre-votes.
- **Fix:** the term is reported in the name of any follower that Ratis believes, and a refusal never reaches Ratis's appender.
- **Test:** `RebuiltFollowerTest`, which made no commit in 30 s before the fix.

Two assumptions about Amazon S3 were found with it. Neither can be tried without Amazon, so [the manual](../../docs/operations/deployment.md#object-storage) states them as limits.
Buckets with a default Object Lock retention want a checksum with each put, and would also keep what an erasure must destroy. All files lie under one prefix, whose rate of reads Amazon raises only gradually.
