# N1761: a backfill of local files replaced the rows that came while its lock waited

**Found by** looking for [N1630](N1630-kafka-events-during-a-backfills-request.md) in the other requests that wait for streams.

**How it showed.** An open Kafka transaction held up `backfill --interval --overwrite` for 8 s. It replaced the rows that were pushed meanwhile, and the events of all those seconds.

**Cause.** A lock cuts when it is granted. That is right for a client that makes its rows afterwards, but the command's files exist already.

**Fix.** The command's lock request has a `backfillId`, and gets an arrival as a lake backfill does. The grant moves stranded entries past its cut. Unique tables are [N1861](N1861-unique-backfill-drops-rows-while-it-waits.md). A router of 0.4.0 refuses the field, and is asked again without it.

**Not taken.** Doing so for every lock. Its `commit` would no longer say which pushes it hides, and clients rely on that. Snapshots, and SQL jobs that wait for streams, read their input after the wait, and lose nothing.

**Left.** Rows that come while the command checks its files, before it asks for the lock, are replaced like those that came before it started. An arrival would lapse during a long check, and a lock could not be tied to files that are yet to be read. It is listed under N1630.

**Tests.** `UnreadRecordsTest.soDoesALockForRowsThatAreFixed` and `BackfillRulesTest`. The simulation has no such lock.
