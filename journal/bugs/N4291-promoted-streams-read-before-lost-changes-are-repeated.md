# N4291: after a promotion, streams read again before the lost changes are repeated

Found by an independent tester (a model).

**How it showed.** A standby lacked a `PUT` that widened one table's `where` and added a column to another, and the 100 events that followed. After the manual's steps, the first table had counted all 100 as `filtered`, and the second had stored null. Nothing warned.
In a second run the standby lacked a backfill, and 100 late events that came after it. The repeated backfill replaced those.

**Cause.** `Promotion.run` leaves streams running, and the manual starts all nodes before the lost changes are repeated. So a change cannot be put back at its place among the stream's records.

**Fix.** A promotion that may lack commits holds every stream, until a reset or a `PUT`. [The decision](../holding-streams.md) has the options. A held stream keeps its debt, so answers are partial and corrections wait, but a new definition is taken.

**Cost.** After a promotion without `--from`, no event is read until the operator has sent one request for each stream.

**Not mended by it.** A repeated backfill is a new request, since the record of its first try is lost. That is N4011. A restored plain copy holds no stream, which is N4750.

**Test.** `LostWindowTest.aPromotedStreamWaitsUntilLostChangesCanHaveBeenRepeated`.
