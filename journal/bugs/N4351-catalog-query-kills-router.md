# N4351: a query on pg_catalog filled the router's heap

**Found by.** An independent tester (a model).

**How it showed.** `format` or `to_json` of 4,000 copies of a text of 500 KB ended the router.

**Cause.** Text was counted after it had been made. The same held for `json_agg`, `json_build_object`, an array that was sent or cast, nested rows, whose escapes double at each level, the parts of a split text, names that were cast to `regproc`, and the keys of groups, sorts and windows. Short strings counted as 24 bytes each.

**Fix.** `Extent` measures a value before it is spelled, and `Work` asks for that room first. `Work.kept` counts the values that stay, with all that was made for them. A name may have 1,024 characters.

**Cost.** An array is walked twice to be spelled. A function on a text needs six bytes a character to be free.

**Test.** `CatalogQueryTest.memoryIsChargedBeforeItIsTaken`
