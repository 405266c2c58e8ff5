# W16: a string cut inside an emoji changes answers

**Found by** an independent tester, which was a model.

**How it showed.** `LEFT(title, 1) IN (SELECT LEFT(title, 1) ...)` missed the titles that began with an emoji, and `MIN` and `MAX` depended on `clusterBy`.

**Cause.** A function's result kept its lone surrogate inside a scan, and became `?` wherever it travelled as UTF-8. One side of a comparison had travelled.

**Fix.** Every function's result is made storable where it is set, on stores and in constant folding. Counting in code points was rejected: the manual and
Druid count UTF-16 units. `TRIM` compared units too, so trimming one emoji took the first half off another. It compares code points.

**Test.** `AwkwardTextTest.aStringThatIsCutInsideAnEmojiIsTheSameEverywhere` and `trimmingOneEmojiLeavesAnotherWhole`.

**Cost.** One pass over each string that a function builds.

**What the fix broke.** A later tester's `UPDATE ... SET title = UPPER(LEFT(title, 1)) || SUBSTRING(title, 2)` stored `??` for an emoji, whose halves used to join again.
`LEFT`, `RIGHT` and `SUBSTRING` now leave an emoji with its first unit, so they make no halves.
