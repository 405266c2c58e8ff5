# Large groupings on many threads

**Problem.** ClickBench's 43 queries took [1.37 times DuckDB's time on one thread, and 2.26 on four](wide-scans.md). Each lane built a table of its own, and one
thread hashed half of the groups again in the last merge. So 5 million groups took as long on four threads as on one.

**Result.** **In process, the goal of DuckDB's time is met on one thread, and just reached on four. Through a cluster it is missed.** All 43 give DuckDB's answers, in process and through a cluster of two stores.

| Geometric mean of Varve's time over DuckDB's | 49de1e4 | After |
| --- | --- | --- |
| One thread, in process | 1.37, from the earlier work | 0.90 |
| Four threads, in process | 2.21 | 1.00. Earlier steps had 1.11, 1.05 and 1.05. |
| Two stores of two lanes, through the SQL API | Not measured | 1.93, or 1.65 with ClickBench's 10 ms added to each time |

`HitsBench` had four reserved cores of a 32-core virtual machine, or two for one thread, and other work had the rest. The best of two to four tries counts. The newer runs check all
answers before they time any, which warms both engines a little more than before. The 1.00 and the last 1.05 ran side by side with heaps touched in advance, as a store's is. They differ in
whether a lane sets its last groups aside itself, or leaves that to the thread that merges. Single queries vary by a third between runs, so 1.00 means level, not ahead.

The cluster (a512df10) had 8 reserved cores with the client and DuckDB's four threads, and no cached results or layouts. It had just started, and each query ran three times. No query took under 7 ms there,
and the heavy ones took up to two and a half times as long as in process. We did not profile that. Likely causes are that both stores open every file and fetch the same strings, that keys divide the rows
unevenly, and that the router merges on two threads of eight cores.

## Designs

| Design | Verdict |
| --- | --- |
| A table for each lane, merged in pairs | The first design. It stays for small tables, where a merge takes a few milliseconds. |
| Divide each lane's finished table by hash | Reasoned only. It scales, but every group still misses the cache twice, and each lane holds a table of all. |
| Shared tables, one lock for each part | Reasoned only. It saves memory, but a lane that is put aside must hold no lock, and routers would need another way. |
| Whenever a table passes 48,000 entries, write its groups out in 64 parts by hash, and start again | Built (`ManyGroups`, `GroupParts`). |

A part's runs are ordinary partial results, so no aggregate needed a second way to merge. The parts are ordinary pieces of a second round of lanes, so they are sliced,
limited and cancelled like any scan. The hash is of a string's bytes and not of its id, so runs from different stores also meet in one part, and a router merges them on
up to eight threads. Distinct values follow their group. A query with no keys divides them by value, and adds up the parts' counts.

Setting groups aside repeats those that come again, and memory would then follow rows instead of groups. So each time the parts have doubled, one is merged as a sample.
If it shrinks to 30%, all are merged, and the table may grow to twice the groups seen. Past half of the memory limit, 80% is enough. Groups that an array indexes
(`DirectIndex`) are never set aside, which covers dense ids and the strings of a store's vocabulary. So the standard dashboards never come here.

On eleven of the heavy queries, limits of 22,000, 48,000 and 110,000 entries gave means of 1.84, 1.94 and 2.25 times DuckDB's time. The first two are within the noise.

## What each change gained

Milliseconds on four threads, from one run of 49de1e4 and one of e3f6fd4, on the same four reserved cores of a 32-core virtual machine. The changes were not timed one by one;
each row names a query that depends on that one most. DuckDB's times are from the second run.

| Change | Query, from 0 | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Parts | 32, 5 million groups | 1,549 | 276 | 222 |
| | 16, by user and phrase | 617 | 146 | 136 |
| | 33, by URL | 1,012 | 542 | 316 |
| Parts, and distinct pairs get the groups' shortcuts for runs and dense ids | 4, distinct users | 174 | 51 | 44 |
| | 8, the same by region | 235 | 61 | 56 |
| A top N by a string is a range of sorted codes | 25 | 79 | 6.3 | 15 |
| `<>` tests packed fields as `=` does | 1 | 15 | 7.3 | 6.3 |
| One group's sum adds the values' halves, which cannot overflow. That loop takes 0.08 ns a value, and the one that checked magnitudes 0.38. | 3, an average of 63-bit ids | 23 | 9.4 | 8.5 |
| | 29, 90 sums | 136 | 71 | 25 |
| `LIKE` copies 32 dictionary entries in one call | 20 | 132 | 95 | 110 |
| A large dictionary's strings stay bytes, unhashed, until a kernel compares or reads them | 27, `LENGTH` | 479 | 344 | 78 |

The dashboards did not slow. `DensityBenchmark` at 20,000 rows a second, in the order before, after, after, before, gave means of 163, 116, 149 and 189 microseconds, and
for `publishers` 1,144, 929, 1,148 and 1,213. The later build has other changes to stores too, so we claim no gain.

## What stands in the way

Fetching strings from a dictionary in the rows' order is 39% of query 27, 16% of queries 12 and 14, and about 30% of query 33. Each takes 75 to 90 ns, although 32 to 64 are asked for at once.
DuckDB stores such strings in the rows' order, and streams them. The limit for reading the same 250 MB in order is about 25 ms, against 400.

| Tried | Result |
| --- | --- |
| Ask for the offsets, then both ends, of many strings at once | Kept, from the [earlier work](wide-scans.md). |
| Once a sixteenth of a dictionary was fetched, read all of it in order to warm the cache (9c82a9e9) | No gain: 261 against 267 ms, and the fetches' share of the profile stayed at 38%. Removed. |

We had guessed that the misses were the cache's. Since warming changed nothing, we now suspect page translations, of which 8 MB takes 2,000 in a virtual machine. That was not shown.
What is left to try is to use the strings in the dictionary's order: group by codes, and evaluate a function for a whole dictionary.

`SUM(x + c)` is still computed for each row. Rewriting it as `SUM(x) + c * COUNT(x)` would serve that one query, so we left it.
Planning takes about 2 ms of each query here, since the parser is hardly compiled, which weighs on the 13 that take under 10 ms.
