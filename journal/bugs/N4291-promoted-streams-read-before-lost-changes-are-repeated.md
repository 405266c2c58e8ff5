# N4291: after a promotion, streams read again before the lost changes are repeated

**Open.** Found by an independent tester (a model).

**How it showed.** A standby lacked a `PUT` that widened one table's `where` and added a column to another, and the 100 events that followed. After the manual's steps, the first table had counted all 100 as `filtered`, and the second had stored null. Nothing warned.
In a second run the standby lacked a backfill, and 100 late events that came after it. The repeated backfill replaced those.

**Cause.** `Promotion.run` leaves streams running, and the manual starts all nodes before the lost changes are repeated. So a change cannot be put back at its place among the stream's records.

**Test.** `LostWindowTest.aPromotedStreamWaitsUntilLostChangesCanHaveBeenRepeated`. It assumes that the cure is to hold the streams, so replace it if another is chosen.
