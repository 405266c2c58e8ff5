# Retention does not believe a jump of the clock

## Problem

Retention compared buckets with the metadata leader's calendar. Reading the protocol showed that one
replica with a clock a year ahead would, on being elected, drop a year of rows at its first tick, and
their files a few minutes later. The catalog is deterministic and sees only the leader's time in each
log entry, where a jump and an outage look the same.

## Options

Weighed by reasoning:

| option | drawback |
| --- | --- |
| Ask the other replicas for their time | Nothing for one replica, or for replicas that share a bad time server. |
| Make up a gap slowly, say by a tenth | A clock left wrong for a day still drops 2.4 hours early. |
| Believe a jump once it has lasted a day | The same loss as before, a day later. |
| Count only lease-clock time, and have an operator accept gaps | Retention is late after a long outage, until someone acts. |

Late costs disk, and early costs data, so we took the last. Gaps of up to 10 minutes are believed, so
that restarts and elections need nobody. So is any gap while no table has a retention, or a laptop's
cluster would complain each morning. The trusted time doesn't follow the calendar backwards either: a
leader that boots in 1970 and is then set right would otherwise leave a gap of decades.

## Writers

Writers first refused old rows by their own clocks. For a push that is a 400, which its sender sees.
A stream skipped the records and committed their offsets, so one writer with a clock a year ahead
lost good rows for good. The catalog now gives its time in the answers that a task gets anyway. The
task counts on from it with the monotonic clock, and uses the earlier of that and its own calendar.
The feed was the other way to carry it, but a value that changes with every entry would wake every idle writer.

## Left open

A clock that creeps ahead in steps of under 10 minutes is believed. `CalendarTest` covers jumps in both
directions, on the real catalog in virtual time, and `StreamRetentionTest` the writers.
