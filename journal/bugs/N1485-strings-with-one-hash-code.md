# N1485: strings with one hash code are slow (open)

**Found by** an independent tester, which was a model. 32,768 ids with one Java hash code took 36 s to append to a unique table, against 1 to 2 s for 200,000 others. Nothing was lost.

**Cause.** `DictionaryBuilder`, `Identities`, `StringPool` and the index of a `StoredDictionary` all probe linearly from `String.hashCode`, so the time is quadratic. Such strings must be made on purpose.

**Why it is open.** A keyed hash in the first three would read each string once more on the paths of all rows and queries, and the last is part of the segments' format. Neither change was tried.

**Test.** `DictionaryBuilderTest`, which is expected to fail.
