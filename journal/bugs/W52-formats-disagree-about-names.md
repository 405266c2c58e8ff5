# W52: a field that one format found or refused was null in another

- **Found by:** an independent tester, which was a model.
- **How it showed:** a Parquet path into a JSON value, a struct's member in another case, a flattened `bid.priceMicros`, and `AMOUNT` for a field that a derived `amount` is made from.
- **Cause:** each format had its own matching and guards.
- **Fix:** [one place matches them all](../fields-and-columns.md). `AMOUNT` is read, and the others are refused.
- **Test:** `FormatsAgreeTest`.
- **Cost:** files that were stored with nulls are refused.
