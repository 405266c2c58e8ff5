# N40: a small whole `BigDecimal` is a double in some functions (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** Over JDBC, `MOD(id, ?)` with a `BigDecimal` 2 is 0 for odd ids above 2^53, and `CONCAT(s, ?)` appends `2.0`. Both were right in 0.2.0.

**Cause.** W10's fix binds it with `Value.ofDigits`, which keeps its digits only beside exact numbers. `DIV` of a long and a double has been seen to lose digits above 2^53 too.

No fix has been tried, and there is no test yet.
