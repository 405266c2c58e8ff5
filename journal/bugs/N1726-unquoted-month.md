# N1726: a month without quotes deleted every row

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `DELETE ... WHERE __time >= 02/2027` deleted January too.

**Cause.** The quotient is 0, which [L32](L32-unquoted-date.md)'s guard allows as a range's open end. Its check for dates wanted three numbers.

**Fix.** Wherever a number becomes a time, in queries too, a month beside a day or a year is refused as three such numbers are. Beside other numbers, `1/5` stays arithmetic.

**Test.** `SlipsTest.aDateWithoutQuotesIsRefused`.
