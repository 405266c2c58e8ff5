# N1200, N1204, N1231: reports that misled an operator

**Found by** a model that followed the manual and the runbooks on a local cluster. None affects a row.

| Id | Cause | Fix | Test |
| --- | --- | --- | --- |
| N1200 | A node that no leader has confirmed counts as a year stale, and its gauge exported that year. | The gauge counts from the node's start. Answers are still marked stale at once. | `FeedStateTest` |
| N1204 | `up` waited two minutes and failed without the cause, though the router's status said to restore. | While it waits, it prints each new problem of the status. | `StartProblemsTest` |
| N1231 | `up --set` on a running cluster said only that it was up. The lake's first example then got 403. | It names what running nodes keep until they restart. | `ClusterFolderTest` |

The tests call methods that the fixes added, so they were not seen to fail. Each symptom had been seen on real processes.

N1204's first fix took a router for granted. A replica that needed over 10 s to start, in a test's cluster without one, then failed CI on a busy machine.
