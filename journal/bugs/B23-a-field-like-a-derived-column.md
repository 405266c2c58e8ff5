# B23: an unread field that was named like a derived column got every record rejected

- **Found by:** an independent tester, which was a model.
- **How it showed:** with a derived `country_code`, records that had `countryCode` counted as misspelled.
- **Cause:** derived columns were among the keys that a record should have.
- **Fix:** [only columns that need a field can be missed](../fields-and-columns.md).
- **Test:** `FormatsAgreeTest`, with `TWIN_OF_DERIVED`.
- **Cost:** none.
