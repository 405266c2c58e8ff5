# L32: a date without quotes deletes every row

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `DELETE ... WHERE __time >= 2026-11-01` deleted October too. So did `20261101`, and a time in epoch seconds.

**Cause.** A number beside a time counts as epoch milliseconds. The first is a subtraction that gives 2014, and all three lie in January 1970.

**Fix.** `Slips` is asked wherever a number becomes a time: in comparisons, casts, choices and assignments. Any statement refuses three numbers that are subtracted or divided to less than 10,000.
A write also refuses every constant but 0 and those whose size, as milliseconds, lies from 1980 to 2286. That lists what is likely, so it also catches microseconds and `20261101120000`.
`MILLIS_TO_TIMESTAMP` says that another number is meant. A table's new definition is checked as a write is. A stored one is not, since it must go on taking rows.

The first fix checked in four places, and a tester got past it with `TIME_FLOOR(1798999200, ...)`. The check now sits in the cast itself.
Refusing the form in the lexer was rejected: `1000/10/2` is honest arithmetic where no time is near.

A third tester passed it with `MILLIS_TO_TIMESTAMP(2027-01-08)`, `TIMESTAMP_TO_MILLIS(__time) >= 2027-01-08` and `__time NOT IN (SELECT 20270103)`. A `TIMESTAMP` parameter in epoch seconds passed as well. Those places check too now.
But a time can hide in any number, as in `EXTRACT(EPOCH ...)` or a `long` column, so following types cannot find them all. A write therefore refuses three written numbers that read as a year, a month and a day, wherever they stand.

**Test.** `SlipsTest`.

**Cost.** A write that names a time near 1970 as a bare number must be rewritten.
