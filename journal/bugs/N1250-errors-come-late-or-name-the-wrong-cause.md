# N1250 and N1201: errors that come late, or blame the quorum

**Found by** independent testers, which were models, and by following the runbooks.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An append to a unique table whose file was lost got `NO_QUORUM` after 8 s. | The leader failed the call as unavailable, which clients take for a lost leader. | The loss is now an answer. That needs version 5 of the rules. | `InboxRulesTest.theLossOfABatchIsAnAnswerAndNoFailureOfTheCall` |
| Without a quorum, a snapshot was refused after 10.5 s. | Its list came from object storage after 2.5 s, and only then did the wait of 8 s begin. | The leader is asked beside it, which costs one more call. | `SnapshotRoutesTest`, in virtual time |
| Without object storage, writes said that no quorum had answered. | Every call that ran out of time got that text. | If a majority answers, the text gives what a replica reports. | `LeaderLinkTest` |

**Not reproduced.** N1250 said that an append to a unique table takes 16 s to fail without a quorum. On 0.4.0 with three replicas and two writers, twelve such appends failed in 8.1 to 9.0 s: with two replicas paused, with two killed, and without storage.

**N1201.** In the last case the code was still `NO_QUORUM`. Sessions, the feed, the queues of batches and locks all take that code to mean that no leader has served a call. Changing it at its source
would have made a router try a second writer, and so wait 16 s. So nodes keep that code among themselves. Before a router gives it to a user, it asks the replicas, and gives `UNAVAILABLE` if a majority runs and
either has a leader or reports a problem. That also covers a writer that is cut off alone, and writers of 0.4.0. `LeaderLinkTest.theErrorIsNotNoQuorum` shows it.

On processes, ten kinds of write were sent with two replicas paused, and with storage away. Each got the right code within 8.3 s, also on a unique table. A batch that was waiting for its seal failed 8.0 s after the quorum went.

**Cost.** Such an error comes up to 250 ms later.
