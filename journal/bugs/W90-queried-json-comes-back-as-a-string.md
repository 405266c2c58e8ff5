# W90: a query's JSON values came back as strings

**Found by** an independent tester, which was a model.

**How it showed.** A replace from outside queried its rows as NDJSON, and uploaded them with `rows=stored`. Each value of a `json` column became a JSON string, so `JSON_VALUE` was null afterwards.

**Cause.** A query gives such a value as its text, and in NDJSON input a string stays a string. The manual of 0.4.0 said to upload queried rows as CSV. We dropped that sentence when we added `rows`.

**Fix.** Stored rows in NDJSON that have no export mark are refused if such a column has a string. The error says to use CSV, and so does the manual again.
Parsing the string would have been right for a query, but wrong for an unmarked export of 0.4.0, in which `"5"` is a string.

**Left.** A replace that does not say `rows=stored` still stores the strings. Events often have a string that holds JSON, so refusing those would stop backfills that work today.

**Test.** `ProvenanceTest.aQuerysTextOfAJsonValueIsNotStoredAsAString`.
