# E11: a second UNNEST shows other tenants' values in an error

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A tenant's `... CROSS JOIN UNNEST(tags) t(tag) CROSS JOIN UNNEST(CAST(note AS VARCHAR ARRAY)) n(item)` failed with another tenant's `note` in the message.

**Cause.** A batch repeated its rows first and filtered them afterwards, so each array was computed for every row. The planner made up for that by wrapping the array in the filter
of the rows below it. Below a second `UNNEST` it found no filter, since the table's is joined in later.

**Fix.** `Batch`, through which rows leave every scan, applies each term of the filter before the first array that the term does not need. A tenant's filter needs none and cannot fail.
A term that fails there is left for the end, as an empty array or a later term may still exclude its row. So an ordinary `WHERE` now protects every array too.
The planner's wrapping stays only for stores of 0.4.0, which rely on it during an upgrade.

**Test.** `TenantRowsTest`, with five kinds of filter, and with and without fast paths.

**Cost.** With `UNNEST`, those terms run once more for each array. Excluded rows are no longer repeated.
