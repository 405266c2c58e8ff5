# N4800: over Postgres, a window of days lacks a day after the clocks go back

**Open.** Found by an independent tester (a model), beside PostgreSQL 15. 0.6.0 has it too.

**How it showed.** In Berlin, with one row a day from 24 October, `SUM(n) OVER (ORDER BY date_trunc('day', __time) RANGE INTERVAL '2 days' PRECEDING)` gave 1, 2, 2, 2, 3. Postgres gives 1, 2, 3, 3, 3. A window that is ordered by a `date` is right.

**Cause.** Since N4541 an instant's days follow the calendar when they are added, but a window's offset is still a number of milliseconds.

**Why it is not fixed.** `WindowBinder.measured` could go by the clock's readings, as it does for dates. But that would reorder the rows of the repeated hour. An exact fix needs offsets in calendar days in the engine.

**Test.** `PostgresTest.aWindowOfDaysFollowsTheCalendar`.
