# One rule for every request id

## The problem

The manual tells users to repeat a request with its id, and independent testers (models) showed with 17 scripts that the repeat lost or doubled rows. Most needed no fault.
Release 0.6.0 had four records: memos of jobs, statements and columns, first arrivals, the producers of `INSERT`s, and those of dropped tables. Each was written only on success, or erased on failure, and each forgot by count.
The bugs are N4000 to N4010.

## The design

[The protocol](../docs/protocol.md#requests-with-ids) has the rules. `RequestBook` holds one record for each id, `RequestRules` is all that decides on it, and `Repeats.once` is the one path in routers.
The commands of version 6 are unchanged inside a `Try`, so an upgrade that is not finalized only unwraps them. Their rules stay for replaying logs, and their records are still read.

The options below were weighed by reasoning, and only the chosen ones were built.

### What a refusal does to an id

| Option | Verdict |
| --- | --- |
| It leaves the id unused. | A first try may still sit in a paused router, and cannot be told from a deliberate repeat. `DROP TABLE` would get 404, and drop the table that was made next. |
| Every refusal is final. | The manual asks for a repeat after a stalled stream or a rival lock. |
| Final, except 409 for jobs and locks | Chosen. It goes by the status alone, so the manual can state it. |
| Keep the refusal's text too. | It may quote a row that is erased later, and 500,000 texts are large. A repeat gets the status only. |

### A cut that cannot be known

| Option | Verdict |
| --- | --- |
| Always refuse. | An election would fail the backfill of last month, which no row has touched. |
| Refuse if the table has a stream. | The same, for most tables. |
| Compare Kafka's ends with the last known. | Any busy topic fails that, whatever hours its events have. |
| Find the offsets by Kafka's timestamps. | Producers set those, often to the event's time. |
| Take a new cut, and refuse it if it hides anything that the first might not have. | Chosen. It needs the commit from before the first try, and three bits in the cut. |

A lost quorum, a lapsed lease, a restore and a late writer are then one case. It still refuses a lagging stream's backlog of those hours, which may well be older than the request.

### How long to remember

Ids cannot be kept for ever in bounded memory, and a filter of forgotten ones would refuse new ids at random: 60 million, a week at 100 a second, take 72 MB at one false refusal in a hundred.
So a full book must forget or refuse. It refuses, since a forgotten id loses rows silently. Each kind has its own book, so a flood of locks or of a tenant's exports blocks no other kind.

## What it costs

- A kind sustains 5.8 new ids a second, and statements 0.8. Bursts are free up to 500,000. `INSERT`s were already bound to 250,000 producers a week.
- A full generation takes about 65 MB of a replica's heap, by estimate, and a kind may have two.
- A SQL job, a compaction, a change of columns and a lock take one more commit if they have an id. A refusal and a statement with nothing to do take one to end the request.

## Wrong guesses

- Keeping the cut after every 409 looked enough. But a cut that fills holds up a unique table's carry, so a client that polled for a rival's lock would have starved that rival. The refused lock now fills its cut.
- Putting an `INSERT`'s count in its producer's name would have spared a rule, but that is the count before tombstones drop any.
- The simulation's first run reported a cut that kept too much. It had rightly taken the ends of another cut between its tries, and the new check was corrected.
