# N3003: an erasure was complete while its stream had yet to read the person's events

A final erasure covered only the rows that a stream had read. Beside a lagging or stalled stream it reported success, and the person's older events arrived afterwards. They had no tombstones, since the table had never had them.

A final job now waits for its streams by default, as a `REPLACE` from another table does. Beside a stalled stream it is refused, and `"caughtUp": false` goes ahead.
Dropping unread records by the statement instead would need the erased values in the clear.

**Test.** `StalledStreamJobsTest`.
