# N4103: a starting router showed a tenant what a view or its filter hides

**Found by** an independent tester (a model).

**How it showed.** A tenant polled a snapshot while its router restarted. It got a hidden column and row, and a filter that was otherwise refused showed another customer's row.

**Cause.** Today's views and column names came from the timeline being served. While there was none, the query went on without them.

**Fix.** A query that reads the past first waits for the timeline that any other query would run on, and carries that with it. Planning has no other source of views, so it cannot go on without.

**Cost.** System tables under a snapshot now wait for the router as a scan does.

**Tests.** `SqlServiceTest.aSnapshotIsNotPlannedOnBeforeTodaysViewsAreKnown`.
