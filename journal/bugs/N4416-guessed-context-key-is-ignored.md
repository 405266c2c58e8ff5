# N4416: a guessed context key is ignored

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** With `snapshotName` in place of `snapshot`, a query read today's rows.

**Cause.** `ContextKeys` refuses only near misses, since Druid's clients send keys of their own.

**Still open.** It takes a list of Druid's keys, and an upgrade step for clients that send others. No fix has been tried.

**Test.** `ContextKeysTest.aKeyThatIsNeitherOursNorDruidsIsRefused`
