# Readings and instants

## The problem

A time without a zone was held as the instant at which the query's zone shows it. That zone skips some readings and repeats others, so it changed results that had nothing to do with it (N4157, N4158).
pgjdbc sets the zone of its JVM unasked, so most users outside UTC had one.

## Options

| Option | Verdict |
| --- | --- |
| Always take the first occurrence | It ends the doubled hour, but a skipped one still fails a whole query, or moves. |
| Hold every `TIMESTAMP` as a reading | It is Postgres's model. But Druid's users write `CAST(__time AS TIMESTAMP)` and mean an instant, and each dashboard's bounds would pass through a conversion. |
| **Hold results of `AT TIME ZONE` as readings, and recover a literal's reading where one is needed** | Few queries without `AT TIME ZONE` change their plans. |

A reading is held as the instant at which UTC shows it. Every function of it runs in UTC. Beside another time without a zone it compares as it is, and beside an instant it is taken in the query's zone.
Stores need no new function for this, so an upgrade can mix releases. The two that give bounds take only constants, which the router computes.

`Clocks.asWritten` finds a literal's reading by repeating its expression in UTC. So `(TIMESTAMP '...' + INTERVAL '1' DAY) AT TIME ZONE z` goes by the clock, although that sum alone still counts 24 hours.

## What failed

The first version lost a literal's reading once it had become a column, as in `WITH bounds AS (SELECT TIMESTAMP '...')` or a `VALUES`. `ClocksTest`, which demands one answer in five zones, showed that.
A subquery's constant is now held as a reading if the query's zone skips it. The plan records that as an assumption, so other values do not reuse it. Text from rows has no such cure (N4166).

A result's column has no type for a reading. So one that the query's zone skips is still refused if it is selected as it is, and not as text or as a date.
