# N1720, N1700: records behind an open transaction were missing, with no mark

**Found by** two testers, which were models. One producer left a transaction open. Unmarked answers lacked another's records for 25 s.

**Cause.** A task measures its lag against the last stable offset, and only in partitions that have moved. The broker's hold of such a fetch looks like a quiet topic.

**Not fixed.** We measured against the high watermarks, and gave an empty fetch no idle time if records lay ahead. That marked the case within 3.2 s, and was undone for what it broke:

- A tester found 35 to 86% of answers marked beside one healthy producer of back-to-back transactions of 1 s (N1880).
- A producer with longer transactions was marked for most of each. A fetch does not tell an open transaction's own records from those behind it, so no threshold separates the two cases.
- At first the source also looked at its fetcher after a loss had closed that. A stream whose offsets were gone then stalled with a null pointer, which failed eight tests on real brokers.

A next attempt would have to read the batches' headers past the last stable offset, to see whose they are.

**Test.** `LaggingAnswersTest.recordsBehindAnOpenTransactionAreMarkedUntilItEnds`, which is expected to fail.

**Fixed in 0.6.0** by [the watermark](../watermark.md).
