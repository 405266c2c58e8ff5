# N4421: one small or large amount in JSON made its column a double

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** 0.1, 0.2 and 0.0005 summed to 0.30050000000000004. As CSV they were exact.

**Cause.** `SampleFields` read numbers as doubles, and `5.0E-4` failed its pattern for decimals.

**Fix.** It judges each number's own text, as in CSV. Reading them as `BigDecimal`s was tried first. That hides an exponent, which a decimal column can refuse.

**Cost.** None is known.

**Test.** `SampleFieldsTest.anAmountIsAsExactInJsonAsInCsv`
