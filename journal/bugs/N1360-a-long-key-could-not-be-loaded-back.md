# N1360: a JSON value with a long key could not be loaded back

- **Found by:** an independent tester, which was a model.
- **How it showed:** an Avro map's key of 60,000 characters was stored, and the table's export was then refused.
- **Cause:** the JSON parser's own limits, 50,000 characters for a name and 1,000 for a number, were below what other formats may bring.
- **Fix:** the parser takes what a value may hold. A parser's factory remembers thousands of names, so a text over 4 KiB gets one of its own.
- **Test:** `NestedValuesTest.longNamesAndNumbersAreRead`.
- **Cost:** such a text learns its names anew, if it needs the full parser.
