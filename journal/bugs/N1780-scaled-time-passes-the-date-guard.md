# N1780: a date without quotes passed beside a time in another unit

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `DELETE ... WHERE TIMESTAMP_TO_MILLIS(__time) / 1000 > 20270201` deleted every row. Yet the guard refused `BETWEEN x AND 9223372036854775807` and `SET v = 30-5-10`.

**Cause.** [N1600](N1600-other-spellings-of-an-unquoted-date.md) knew two units by their spelling. It left arithmetic out on the wrong guess that any size may be meant there. But the arithmetic says which size is meant.

**Fix.** `EpochCount` computes the other side for a time in 2001 and one in 2096. If the results are in proportion to those times, their ratio is the unit, and the range of likely times is scaled to it.
The year 9999 and sizes from 2⁶² count as open ends. In a `SET`, a subtraction with a short year is no date, unless it is taken as a time.

| Option | Why not |
| --- | --- |
| Follow divisions and products in the plan | Decimals, `DIV`, casts and rounding each have a form of their own. |
| Check any side that grows with time | `TIMESTAMPDIFF(DAY, born, CURRENT_TIMESTAMP) > 18250` and `EXTRACT(YEAR ...) < 9000` are meant. |

**Test.** `SlipsTest`, of which 17 cases failed before. The first fix missed `* 0.001`, since wide decimals are compared by another way.

**Left.** A number that also depends on another column, or is counted from another start, has no known unit.
