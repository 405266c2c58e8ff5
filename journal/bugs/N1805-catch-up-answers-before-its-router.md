# N1805: `/catch-up` answered before its router showed the rows

**Found by** a model that worked on the project.

**Cause.** It asked only the metadata leader for the committed offsets. A router serves a commit once stores have loaded it.

**Fix.** It then waits until its router serves the latest commit, as other writes do.

**Test.** `LaggingAnswersTest.aRouterShowsTheRowsOnceItHasSaidThatStreamsHaveCaughtUp`, which pauses the only store.

**Cost.** The request waits, and can time out, while stores are behind.
