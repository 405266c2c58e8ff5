# N1526: a router whose token file lagged ended other routers' exports

**Found by** an independent tester, which was a model.

**Cause.** Every router ended the exports of tokens that its own file lacked. It could not tell a token that was removed from one that it had yet to get.

**Fix.** A router ends an export only if it has seen those rights granted, or if its session is younger than the job. Without the second case, an export would outlive a token that is removed during a restart.
So a router that joins with an old file still ends it, which is the safe side.

**Test.** `ReaderExportsTest`.
