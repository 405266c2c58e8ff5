# N1303: STRING_FORMAT prints "nu" for null, and 0E-8 for zero

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `STRING_FORMAT('%.2f', x)` of a null gave `nu`, as it does in Druid. `%s` of a `decimal(18,8)` zero gave `0E-8`.

**Cause.** Java's formatter applies a precision to the word null, and prints a small decimal with an exponent.

**Fix.** Each field gets a value of its own, in the form that it needs. A field whose value is null loses its precision.

**Test.** `ExactTypesTest.aFormatPrintsNullsAndSmallDecimalsWhole`. `DruidAgreementTest` lists the row as one that differs on purpose.

**Cost.** None.
