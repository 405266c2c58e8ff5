# N1485: strings with one hash code were slow

**Found by** an independent tester, which was a model. 32,768 ids with one Java hash code took 36 s to append to a unique table, against 1 to 2 s for 200,000 others. Nothing was lost.

**Cause.** `DictionaryBuilder`, `Identities`, `IdentitySearch`, `StringPool`, a join's `KeyIndex` and the index of a `StoredDictionary` all went by `String.hashCode`, so the time was quadratic.

**Fix.** A table in memory that meets a chain of over 64 starts again with a hash that has a random key (`TextHash`). A stored index keeps its bytes: its writer remembers where long chains end, and its reader
turns to a binary search after 64 entries.

| Option | Verdict |
| --- | --- |
| A keyed hash for every string | It reads each string again, where most know their hash code already. Not built. |
| Send what overflows to a tree, as `HashMap` does | Each table needs a second structure, with its own memory and its own forgetting. Not built. |
| Another hash in the stored index | It needs a new format, and old segments would stay slow. |
| Count any long chain in `Identities.repeats` | Its table is three quarters full, where ordinary chains pass 64. It counts only equal hashes. |

**Test.** `OneHashCodeTest` has seven uses. With 32,768 such strings they took 106 to 1,402 times as long as with others. Six now take under twice as long, and a stored dictionary's lookup 12 times.
It replaces `DictionaryBuilderTest`, which had one use, and allowed five times as long without warming the code up. The new bounds are 10 times, and 60 for the stored dictionary.
On a cluster, 65,536 such ids were appended twice to a unique table in under 0.5 s each. Groups, joins, windows, `IN`, an export and a backfill of them took no longer than those of other ids.

**Cost.** Nanoseconds of CPU for each ordinary string, over 65,536 UUIDs or 200 short values. Each figure is the best round of eight JVMs, on a very busy AMD EPYC. The JVMs' own bests differed by up to
several times, so only the rows of 200 values show a real cost, of under 1 ns in the best rounds and up to 2 ns in the median.

| Use | Before | After |
| --- | --- | --- |
| A batch, 200 values | 31.8 | 31.8 |
| A batch, UUIDs | 93 | 98 |
| A scan's pool, 200 values | 5.1 | 5.4 |
| A scan's pool, UUIDs | 95 | 96 |
| Building a join's index, UUIDs | 82 | 40 |
| Looking into it, 200 values | 13.1 | 13.4 |
| The same, UUIDs | 22 | 23 |
| A seal's own repeats | 31 | 23 |
| A seal's search | 119 | 116 |
| Writing a segment | 272 | 308 |
| A stored dictionary's lookup | 181 | 134 |

**Left.** Such strings share a slot if they are a table's key, like one hot key. Numbers, and strings in `KeyStrings`, have other fixed hashes, against which someone could make values on purpose.

**The marked test** of what is left is `GroupTableTest.keysWithOneHashCostLittleMoreThanOthers`, in which 16,000 numbers take about 1,000 times as long as others.
