# W90: a query's JSON values came back as strings

**Found by** an independent tester, which was a model.

**How it showed.** A replace from outside queried its rows as NDJSON, and uploaded them with `rows=stored`. Each value of a `json` column became a JSON string, so `JSON_VALUE` was null afterwards.

**Cause.** A query gives such a value as its text, and in NDJSON input a string stays a string. The manual of 0.4.0 said to upload queried rows as CSV. We dropped that sentence when we added `rows`.

**Fix.** Stored rows in NDJSON that have no export mark are refused if such a column has a string. The error says to use CSV, and so does the manual again.
Parsing the string would have been right for a query, but wrong for an unmarked export of 0.4.0, in which `"5"` is a string.

**Second fix.** A replace that said nothing still stored the strings. We had left that, since events often have a string that holds JSON. But most events can be told from a query's rows.
Such a replace is now refused only if the string is JSON text, and the first row has no key but stored columns. The error names both ways out: CSV, or `rows=events`.

**Left.** An append of a query's rows stores the strings. `{"ts":5,"props":"[1]"}` is also a valid event, whose string the manual promises to keep, and it reaches the same route with the same headers.
Refusing it would stop running producers, and parsing it would change their data. A query cannot mark its rows either, since their format is the public API. So no fix is possible.
A replace whose query selects a column that the table lacks looks like events for the same reason.

**Test.** `ProvenanceTest.aQuerysTextOfAJsonValueIsNotStoredAsAString` and `noJsonValueIsQuotedByAReplaceThatDoesNotSayWhatItsRowsAre`. The append's is marked.
