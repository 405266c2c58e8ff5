# N4423: German thousands and codes are suggested as decimals

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** A file with semicolons and `5.085` summed to 279,086.858 for 24,940,259. The codes `1.1` and `1.10` became one value.

**Cause.** `SampleFields` judges each value alone.

**Still open.** Both files could also hold true decimals, so the page would have to ask.

**Test.** `SampleFieldsTest.thousandsAndCodesAreNotTakenForDecimals`
