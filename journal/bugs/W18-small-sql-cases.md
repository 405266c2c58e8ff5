# W18: nine small wrong answers

**Found by** an independent tester, which was a model.

| Case | Cause | Fix |
| --- | --- | --- |
| `DIV(10, 2.5)` was 5 | The arguments were truncated. | The quotient is, and exactly for decimals. |
| `DISTINCT NULL` over an empty join gave a row | A null key also meant "not in this set". | Sets name their keys. |
| A lookup kept a value that was later set to null | `LATEST` skips nulls. | The value counts only if no later row has the key. |
| An alias hid a column in `HAVING` | Only a column that was a whole key was ambiguous. | So is one inside a key, also in `QUALIFY`. |
| `TIME_SHIFT` gave a repeated hour's second pass | A zoned time keeps its offset. | It moves on the wall clock. |
| Equal decimals were above their average | A quotient was rounded three times. | It is rounded once. |
| A decimal lost digits in a `DOUBLE` column | Only longs were checked. | Decimals are too. |
| `AVG` overflowed under `ROLLUP` | It was split into a checked sum. | See [B4](B4-excluded-rows-raise-errors.md). |
| 50,000 negative or quoted ids got 413 | Signs counted as words, and conversions as terms. | A list's value counts once. |

**Test.** `EdgesTest`, `RewritesTest` and `ExcludedRowsTest` have a case for each.

**Cost.** A quotient of decimals is a function call. A lookup table takes two more aggregates to read.

**What the fix broke.** To keep a window's `AVG` of longs from overflowing, it added doubles, and a later tester got 0 for the average of 2^60, 3 and -2^60. Undoing
that brought the overflow back, so the two halves of the bits are now added apart. `ShortcutsTest` has the case. The same tester found that
`TIME_FLOOR(__time, 'P1D') AS __time ... HAVING __time > ...` gets 400. That stays, since the manual promises it for a name with two meanings.
