# One cut for every backfill

## The problem

Release 0.5.0 cut a backfill in five ways, and three of them lost rows or counted them twice.

| Request | Where it cut | What went wrong |
| --- | --- | --- |
| A lock | At its grant | Nothing, if its client made its rows afterwards |
| A lock with a `backfillId` | Just before its grant, after moving late entries past that | Locks of different hours refused each other: 17 and 12 of 48 ([N2041](bugs/N2040-N2042-backfills-without-one-cut.md)). |
| The same, in a unique table | At its grant | It replaced what came while it waited ([N1861](bugs/N1861-unique-backfill-drops-rows-while-it-waits.md)). |
| A lake backfill | At its job, after moving late entries past that | |
| The same, in a unique table | At its request, with no wait | 25 rows where 15 were due ([N2040](bugs/N2040-N2042-backfills-without-one-cut.md)) |

The command also checked its files before it asked for its lock, and replaced whatever came meanwhile.

One thing lies behind all of these. A backlog in Kafka is older than the request, but is committed after pushes that are newer. So no commit parts the two sides, and everything else in the catalog needs the replaced rows to be a prefix.

## The choice

Version 5 moved the late entries forwards, once the wait was over. That needs entries to say who made them, which a seal's do not, and a commit to move them to.
Version 6 moves the early ones back, as they are committed: they take the request's commit. From then on a backfill is an ordinary replace with an earlier cut, for which merges, undo and carries already had rules.
[The protocol](../docs/protocol.md#a-backfills-cut) has the result.

A seeded model in Python came first, with 20,000 histories. Its counterexamples set these rules:

- "Nothing acknowledged later is hidden" cannot hold for Kafka's offsets, since a backlog is committed after the cut and must go.
- A task can commit past the ends that a router has read.
- A late retry loses to an early row, the backfill hides that row, and the event is gone. So losers stay as spares, and the carry brings them back.
- A lock or a rollup that begins while the cut fills lacks rows that it claims to cover.

## Where the code is simpler than the model

| The model | What was built | Why |
| --- | --- | --- |
| Each task asks Kafka for its ends, and holds its rows back until they are logged. | The router asks, as in 0.5.0. A task that has yet to hear raises the ends, and one that does not confirm in 5 s is retired. | The model's objection to the router was that nothing bounds how long a task reads on unawares. The notices that a change of columns uses give that bound in one line. Writers did not change at all. The router also asks the in-sync replicas, so a deposed broker cannot give a short end, and it need not wait out a quiet task's fetch of up to a second. |
| An early entry keeps its origin, and gets a field for its true commit. | It gets a new origin, as if it had been merged at once. | No stored format changes, and stores need no new case. They fetch those files, where they would have had the rows in memory. The rows are about to be hidden. |
| A new command begins the cut, the command line renews it, and the catalog fills it. | The arrival of version 5 is the cut, and the job or the lock fills it. The command takes its lock first. | There is no new command or endpoint. A lock also keeps other jobs from overtaking the command while it checks its files. |
| A lake backfill answers once the ends are fixed. | It answers once the cut is filled. | A lagging stream gives 503 or 409 as before, and not a failed job. |
| A job that is granted over late rows fails the backfill. | Only its commit does. | A lock that is given up, or an edit that matches nothing, does no harm. |

## What the model had left out

These came from reading the other rules beside it. The simulation has each.

- **A carry's round is a cut too.** It compares the entries through its commit, and would miss rows that take an earlier one afterwards. So it waits while a cut fills.
- **A carry makes spares and brings them back with its own commit.** An early row would look late after another job's commit, and outlive the backfill. It now keeps its side.
- **A load drops its repeats** unless their bucket has a cut. It starts again if one has begun since it looked.
- **Two cuts of the same hours** must agree that what is late for the second is late for the first. So ends only rise from one to the next. One that ignores streams cannot agree with one that waits for them, and ends it.
- **An erasure** would leave a late spare with the erased row in it. It fails that backfill.
- **Rows that are set aside** mix the sides. A seal beside any ends the cuts that fill, which could not have filled anyway.

## What it costs

- A lock takes one more commit, and one for each task.
- A lock that is not quiet no longer has one commit at which the whole table stood at its positions. The audit had relied on that. It now holds streams to at most the positions at the cut and at least at the grant, and a query under the lock to exactly them.
- A repeat that comes under a unique table's lock brings back an event that the new rows leave out. Before, it did so only after the commit.
- After a 503, other jobs of those hours wait for up to 30 s.
- Version 5's way stays in `StrandingRules` and `WaitingBackfill`, for old logs and for upgrades.

## How long the first step takes

Two runs on 4 shared cores raced backfills, locks, edits and undos against a stream of four partitions and two producers. Every answer held the file of its hour's last backfill, and an unbroken run of each source from that backfill's positions.

| Table | Faults | Backfills | Answers | The latest event that was replaced |
| --- | --- | --- | --- | --- |
| Unique | None | 97 | 3,800 | Under 0.6 s after the request, but for the first three that waited for the stream: 4.1, 4.7 and 5.4 s |
| Plain | 13 writers and workers killed, stopped or paused | 147 | 5,307 | Under 5 s, away from the faults |

The script allows 5 s, so the first run failed. Its nodes had just started beside a run of the simulation, and plain queries took 4 s too.
Looking into that showed a real hole. We had taken the router's 6 s for the bound, but a retry after a 503 has the first try's cut, and could have given it Kafka's ends of minutes later. The catalog now ends a cut whose ends come over 10 s after it.

Beside those 244, another 17 got 409 because a request for the same hours ignored the streams while they waited for them.

The command still has to start. In one run each on those cores, with a file of 6 million rows and a push every 0.1 s, the first push that it kept was sent 4.1 s after its start in 0.5.0, and 2.7 s after it now. The latter does not grow with the file.

## Checks

`CutRequest` in the simulation plays the router, and holds every row to the promise by Kafka's own ends and the positions that users see. `BrokenCutRulesTest` patches the rules out.
