# N3021: hours added to a DATE met the change of clocks

**How it showed.** In Berlin, `DATE '2026-03-29' + INTERVAL '12' HOUR` was 13:00, and a date plus `'24 hours'` or `'1 day 6 hours'` was an hour off too.

**What is right.** Postgres and DuckDB make a time without a zone of it, so both give 12:00. Druid counts elapsed time, but for days too, where Varve already followed the calendar. A window's `RANGE` over dates went by the clock in any unit. So a `DATE` now does so everywhere.
`TIMESTAMPDIFF` undoes `TIMESTAMPADD`, so it too counts 24 hours between two dates. A test had pinned 23.

A `TIMESTAMP` literal or cast still counts elapsed time, as the manual says. Druid's users cast `__time`, and mean an instant. Going by the clock would merge the two halves of a repeated hour.

**Options for the result's type.**

| Option | Verdict |
| --- | --- |
| That of a `TIMESTAMP` | `d - 1 hour + 9 hours` would go by the clock and then by elapsed time. |
| That of `AT TIME ZONE`'s results | Its epoch would move by the zone's offset, and `CURRENT_DATE + INTERVAL '2' HOUR` would fail on one day a year. |
| **A third origin of a clock's time** | A time that the zone skips means what that literal means, the hour after. Further arithmetic in the same expression starts from the skipped time itself. |

A `RANGE` over results of `AT TIME ZONE` had N2902's fault, and now goes by the clock too.

**Tests.** `DatesTest` compares twelve forms with DuckDB in three zones. Eleven of its cases failed.

**The marked test** of what is left is `ClocksTest.hoursThatAreAddedToALiteralGoByTheClock`, for a `TIMESTAMP` literal outside `AT TIME ZONE`.
