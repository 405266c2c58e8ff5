# N2160: a rehearsal can skip a table's history

**Seen.** `RehearsalTest` found no rows in the second table, once, at a load of 97.

**Cause (read).** The clients query while the history loads. If they reached their number of queries during the first table's load, the second
load was skipped, as if time were up. A warm-up then never ran the code for tables that are clustered by a string.

**Fix.** Only the end of the time skips a load. The test is unchanged.
