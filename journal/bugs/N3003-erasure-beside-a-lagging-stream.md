# N3003: an erasure was complete while its stream had yet to read the person's events

A final erasure covered only the rows that a stream had read. Beside a lagging or stalled stream it reported success, and the person's older events arrived afterwards. They had no tombstones, since the table had never had them.

A final job now waits for its streams by default, as a `REPLACE` from another table does. Beside a stalled stream it is refused, and `"caughtUp": false` goes ahead.
Dropping unread records by the statement instead would need the erased values in the clear.

**Test.** `StalledStreamJobsTest`.

**Not built: tombstones for rows that an ordinary `DELETE` took earlier.** The final job could search the undo history too. But that holds earlier versions of rows that the statement now spares, and a unique table's tombstone
would then drop such a row from the next replace. Telling the two apart needs a join with the live rows, and helps only within `undoFor`. Undoing that `DELETE` first has the same effect.
