# N1080: JSON_VALUE casts numbers and booleans as text

**Found by** trying each type on each kind of JSON value.

**How it showed.** `JSON_VALUE(j, '$.t' RETURNING TIMESTAMP)` gave null for 1767225600123, which `CAST` reads as milliseconds. So did 2 as a `BOOLEAN`, `true` as a `BIGINT`, and a number past 64 bits.

**Cause.** The value became text first, and text that does not parse casts to null.

**Fix.** Each kind is cast as its own type is, and a number past 64 bits is an error. Objects and arrays still give null, and so does a boolean that is asked for as a time.
A first fix added a function for this. It was dropped, since stores of 0.4.0 would have refused every such query during an upgrade. The plan uses only what they know.

**Test.** `NestedSqlTest.returningCastsAsTheValuesOwnTypeWould`, and its `refusals`.

**Cost.** A value that is missing or no number is looked up again. For a time or a boolean, every value is looked up up to three times.
