# W53: nested values were misread

- **Found by:** an independent tester, which was a model.
- **How it showed:** JSON within a Parquet struct became a string, an old map became `{"key_value":[...]}`, and the bytes 0x3132 entered a `long[]` as 12.
- **Cause:** the JSON type had no case, the library's `isMap` does not know `MAP_KEY_VALUE`, and an array's elements were judged by the column's physical type, a string.
- **Fix:** each is read as its format says. An empty text in a `long[]` is null, as in a `long` column. The first attempt at nested JSON read past the end of the value, since the copy assumed that it began at depth 0.
- **Test:** four cases of `NestedValuesTest`, and its `aParquetMapWithTheOldAnnotation`.
- **Cost:** none.
