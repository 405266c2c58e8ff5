# N32: long time patterns fill the heap

**Found by** an independent tester, which was a model.

**How it showed.** About 240 queries, each with another pattern of 64,000 characters, killed a router of 512 MiB.

**Cause.** Joda-Time keeps the first 500 patterns that it compiles. No heap dump was read.

**Fix.** A pattern has at most 1,000 characters.

**Test.** `ShortcutsTest.aLongTimePatternIsRefused`.

**Cost.** Longer ones get 400.
