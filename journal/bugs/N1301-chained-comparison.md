# N1301: a chain of comparisons deletes every row

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `DELETE ... WHERE 150 < spend < 250` deleted every row.

**Cause.** It parses as `(150 < spend) < 250`, and a boolean beside a number counts as 0 or 1.

**Fix.** `Slips` lists what a boolean may be compared with, in two rules.

- By type, for every comparison, list, subquery and join key: never a time, and a constant number only if that tells 0 from 1. Other numbers take only `=` and `<>`, and in a write no other constant passes.
- By spelling: the result of an operator without parentheses, which is a side only through precedence, meets no number but 0 and 1. Straight after a comparison it meets none, since `0 < rate < 1` is a chain too.

**What failed.** The first fix looked only for a comparison on the left of another. A second tester passed it with `spend BETWEEN 150 AND 250 < 5`. `IN`, `LIKE`, `IS`, quoted numbers and a join's `ON` passed too.
The second took it that the parser keeps no parentheses, and so refused `is_fraud = (spend > 150)`, as a third tester found. The tree has none, but a node's position includes them.
Refusing every boolean beside a number was rejected, since Druid's users write `flag = 1` and `flag > 0`. So was telling a column from a condition by the bound expression: a joined column
becomes a `CASE` or not by the tables' sizes, and those must not decide what is refused.

**The same slip with text.** MySQL reads `||` as `OR`. Here `s IS NULL || s <> 'a'` joins a boolean to a text, and is true of every row. Most such forms already failed on their types, and a write now refuses the others.

**Left as it is.** `SET a = b = 0` stores whether `b` is 0, as in standard SQL. It cannot be told from `SET is_free = (spend = 0)`.

**Test.** `SlipsTest`, of which 25 cases failed before the second fix.

**Cost.** `flag >= 0` and `n > FALSE` must be rewritten.
