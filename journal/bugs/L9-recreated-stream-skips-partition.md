# L9: a recreated stream skips an added partition

**Found by** an independent tester, which was a model.

**How it showed.** A stream with `startAt: latest` was deleted, its topic gained a partition and records, and the stream was created again.
The new partition's records were skipped.

**Cause.** "Never read" was judged by the stream, which was new, and not by the table's offsets. A `PUT` or an undone drop also forgot a
reset that was under way.

**Fix.** `latest` applies only if the table has no offset in the topic, and a reset outlasts both.

**Test.** `StreamRulesTest`, and `CatalogTest`, which had expected the skip.

**Cost.** None.
