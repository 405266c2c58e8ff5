# K28: shared cuts ignore the chunk period, and old commits evict them

**Found by** reading the code.

**How it showed.** It was not seen in a run. With a `writer.chunkMillis` under 150, a router went on using a cut for longer than a chunk takes. With a
longer one, or beside queries on an older commit, it asked stores for cuts more often than it had to.

**Cause.** `SharedCuts` used the default period, and kept one cut for a table and its legs, whatever the commit.

**Fix.** It takes the router's `writer.chunkMillis`, and the commit is part of the key. Cuts expire, so those of past commits take no room.

**Test.** `SharedCutsTest`.

**Cost.** With a longer period, a query on several stores may show live rows up to one period later.
