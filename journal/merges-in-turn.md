# Merges in turn, and a bound on what waits

## Problem

[N4330](bugs/N4330-thin-merges-starve.md): a sweep's order was fixed, so under lasting appends only its head was ever merged, and nothing bounded the rest.

## The order

| Option | Verdict |
| --- | --- |
| Keep the queue between sweeps | Reasoned only. A plan would miss all that came while it waited, and so each turn would take a fraction of its bucket. |
| The sum of the segments' waits | Reasoned only. A lone late segment would wait 20 rounds behind buckets with 40 each. |
| The oldest wait, times the root of the number | Built. That lone segment waits about six rounds. Waits are in commits, so they need no state and outlast a worker. |

Merges with many rows still go before thin ones, since their rows fill the stores' tails. One thin task may always run. Size tiers go by their wait over the root of their cost, and no longer by table and cost alone.

The pace of 50 thin merges a second stays, so the stores fetch no more files than before. It is lifted at a quarter of the bound, so that no writer waits for a resting worker.
A sweep visits all that waits, so sweeps are now spaced by four times their own length.

## The bound

**A wrong guess.** We first had writers count the segments, which would work without stores too. The simulation showed that nothing was ever refused: writers follow an outline of the timeline, without buckets.

So stores count, and use the signal that they already have for full tails. No message changes. Writers used to forget that signal after two idle seconds, so a producer with longer pauses was never refused. They now keep asking for a minute while it is set.

What this leaves: while no store runs, nothing holds writers back. A held task still reads a chunk every 15 s. The streams of unique tables do not hear the signal.

## Runs

Each was run once, with heaps of 512 MiB, on 8 cores of a 32-core virtual machine whose load was 70 to 190. Every batch had one row in each hour.

| Load | Result |
| --- | --- |
| 2,000 hours, a batch a second, for 10 minutes | No sampled hour ever had over 49 segments, and no batch was refused. On 0.6.0, most were never merged. |
| 8,760 hours, as fast as one producer could, for 200 s | The writer took 0.45 batches a second. No sampled hour had over 15 segments. |
| The same from six producers, with the worker paused for 95% of each second | Segments stopped at 192,726, with the batches that were under way. Then that table got 429, and another did not. No node died. 25 s after the pauses, 8,763 were left, and the count of rows was exact. |

The standard run was not timed before and after, and no stream was run on real processes.
