# N1383: on slow storage, a unique table's backlog takes over a minute to seal

**Found by** the simulation, with seeds -1688850783263982 and -1688850783262128. They were the only two of 6,000 such seeds that failed.

**How it shows.** A minute after the last fault, rows still wait in the inbox. Nothing is lost, and seals go on to the end.

**Cause.** One seal of a table runs at a time, and it fetches, probes, uploads and commits in turn. In these seeds a worker takes 50 rows at once and makes two requests at a time, so a seal needs about two seconds.
Each seal that a correction overtakes is done again from the start.

**Wrong guess.** The first seed had seven refusals in a row, so it looked like [C28](C28-corrections-starve-seals.md). Both seeds still fail with that fixed, the second with only one refusal.

**Still open.** A fix would overlap seals, or keep an overtaken seal's work. It has not been seen on real processes, whose seals take up to three million rows.

**Test.** `SimulationTest.aBacklogIsSealedWithinAMinuteOfTheLastFault` is marked.
