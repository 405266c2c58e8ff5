# Backlogs and floods of rows, beside many queries

The ramp that this entry chose for streams [has since been replaced](backlogs-as-files.md).

**Problem.** The standard audit got 380 refusals in the episode that loses quorum and wipes every store (K14). In `neighbours`, a flood of rows and queries on one table got 42% of another's queries refused.
We took these for a cold start and for an unfair brake. They had one cause, and it was neither.

Unless a figure says otherwise, it is from **one run** at half the standard load on 16 reserved cores, whose neighbours were busy.

## The cause

We logged a router's view of its stores five times a second, and profiled the stores. The episode then had 1,457 refusals, **none of them without quorum.**

| After quorum returned | What the trace showed |
| --- | --- |
| 1 to 3 s | Tasks read their minute of backlog at full speed. Stores were up to 1.3 s behind the log. |
| 3 s | 750 legs were waiting, where one or two are usual. |
| 4 to 7 s | Slow queries had read 2 to 5 million rows each. The gate refused 1,301, and the brake 156. |

A store asked writers to yield only if ingestion had a third of the time that scans had. But unmerged rows cost little to take in, and much to scan: half of the scans' time went in the tail.
So the more a backlog hurt, the more ingestion seemed within its share. The signal also needs 0.7 s of queue, and by then most of a backlog is in.

The flooded table of `neighbours` did the same with pushes. Stores took 600,000 extra rows a second, and their tails grew from 60 to 470 MB.

## Options

| Option | Verdict |
| --- | --- |
| Count scans' time in the tail as ingestion | Reasoned. It needs a clock around each block, misses the young files that a backlog leaves, and is as late as before. |
| A smaller bound on the tail | Reasoned. Each of 48 tasks may be three chunks ahead, which is 1.5 million rows past any bound. |
| Read a backlog at no more than four times the topic's rate | Reasoned. An old topic has no rate. |
| Speed up by 1.35 times the task's recent average | Built first. Each wait for a fetch lowered the average, so it read 70 chunks in 25 s of a test that has 100. |
| Start slowly until a store has said that it is idle | Built second. A successor was then slow to read again what its predecessor had shown, and four tests failed. |
| **Under many scans, double the extra speed every 4 s** | Built. Many is 30 a second on any store. The first 20,000 records are free, which covers a takeover at the standard load. |
| **Under many scans, yield to any queue** | Built, for pushes too. A few heavy queries still cannot hold ingestion below its share. |

## What each gained

`neighbours`, with 650 queries a second beside a flood of 20,000 queries and a million rows on another table:

| | Others refused | Their p50; p99 ms | The flood's answers a second | Its rows a second |
| --- | --- | --- | --- | --- |
| Before | 92 | 591; 3,964 | 1,575 | 605,000 |
| Pushes yield | 0 | 59; 450 | 7,500 | 170,000 |

**The goal of 50 ms is still missed.** The second run also had the first changes of [the onset of a flood](flood-onset.md), and one to priorities: these runs were under `nice 10`, where threads that ask for 5 or 10 had given way to nothing.
Niceness now counts from the process's own. The changes were not timed apart.

**The cost** is rows. While queries queue, a table's pushes get 1.5 times their usual rate, and a flood of them got a quarter as far as before.
A task that alone reads 200,000 records a second takes a few seconds longer to catch up after a takeover, and answers are marked meanwhile. That is reasoned.

## Catching up

We had believed that `catch-up` was capped at 1.5 times the topic's rate. That cap holds only while queries queue.

After writers had been stopped for 50 s, the backlog cleared 24.8 s after their restart, of which 6.3 s passed before they read. Queries' p99 was 5.5 ms meanwhile, and none was refused or marked.
That meets the goal of half the time, barely, and at half the load. The run did not count, since a compaction missed a writer's segments. The code before the change was not run.
