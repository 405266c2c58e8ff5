# L30: rows behind the retention were confirmed, and dropped at once

**Found by** an independent tester, which was a model. It put rows of 90 days ago into a table that keeps 30, by a local backfill, a lake backfill and a `REPLACE`. Each reported 50 rows, and the next tick dropped them.

**Cause.** Appends check a row's time against the retention as they read it. A replace checked only its interval.

**Fix.** The catalog refuses a part for a bucket that lies wholly behind the horizon. Every replace, backfill and lake load stages its rows through that one rule, from version 5 of the rules on.

| Option | Verdict |
| --- | --- |
| Check in each reader, as appends do. | Four places, each with its own clock and its own copy of the definition. |
| Refuse an interval that reaches behind the horizon. | `OVERWRITE ALL` always does. |
| Refuse each row that is behind the horizon. | The oldest bucket always has such rows, so a table could not be corrected or copied whole. Those rows stay as long as their bucket does. |

Two cases pass, since they are only rows that grow old. A bucket that still has rows may be corrected. A job is judged by the time of its request, so an hour that expires while it runs does not fail it.

**Tests.** `LakeRulesTest.noPartIsTakenBehindTheRetention` failed before. `butAnHourThatExpiresMeanwhileFailsNothing` holds the two cases.
