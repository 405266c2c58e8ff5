# N4420: the console suggests text or a double for some amounts

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** `+12.50` or `.50` made a column text, and over 6 decimals or 12 whole digits made it a double. Sums were inexact. Formatted money such as `1,200.00` is text too, but since N4205 its `SUM` fails instead of skipping rows.

**Cause.** `SampleFields` knows one spelling of decimals, and one precision.

**Still open.** No fix has been tried.

**Test.** `SampleFieldsTest.anAmountThatADecimalCanHoldGetsOne`
