# N1210: a Protobuf `Struct`'s integers were stored as doubles

- **Found by:** an independent tester, which was a model.
- **How it showed:** 12345678 became `1.2345678E7`, so `JSON_VALUE` gave other text than with JSON or Avro records.
- **Cause:** a `Struct` holds every number as a double, and it was written as any `double` field is.
- **Fix:** a whole number under 2^53 is written as an integer. A larger one keeps its exponent, since it may have lost digits.
- **Test:** the `ListValue` case of `NestedValuesTest.protobuf`.
- **Cost:** rows from 0.4.0 keep the other spelling.
