# N1720, N1700: records behind an open transaction were missing, with no mark

**Found by** two testers, which were models. One producer left a transaction open. Unmarked answers lacked another's records for 25 s.

**Cause.** A task measured its lag against the last stable offset, and only in partitions that had moved. The broker's hold of such a fetch looked like a quiet topic.

**Fix.** It measures against the high watermarks. An empty fetch is no idle time if records lie ahead, and the source asks at its busy pace while any are held back.

**Tests.** `LaggingAnswersTest.recordsBehindAnOpenTransactionAreMarkedUntilItEnds` and `BacklogTest.norIsTheWaitForAnOpenTransaction`.

**Cost.** Kafka does not tell an open transaction's own records from those behind it. So a producer that keeps transactions open for over 2.5 s gets its table's answers marked for the rest of each.
A shorter one is marked for a moment if it is open just as a quiet fetch ends.

**Still open,** as part of N1560. If another partition's record ends a quiet fetch, the hold counts as idle, and the mark can be up to 4 s late. Otherwise every commit to several partitions would be marked.

**What it broke at first.** The source looked at its fetcher after a loss had closed that. So a stream whose offsets were gone stalled with a null pointer, and did not name the loss. Eight tests on real brokers showed it.
