# N1363: a twin table transformed an export again

- **Found by:** an independent tester, which was a model.
- **How it showed:** before any release, a copy into a table of the same definition multiplied `spend` by 100 once more, and dropped corrected rows.
- **Cause:** the fix of W54 made every other table's export events. That is right only for rows that no transform has met.
- **Fix:** a table with a transform marks its exports `transformed:NAME`. Another table refuses them where the two readings differ.
- **Test:** `ProvenanceTest.aTwinAsksBeforeItTransformsRowsAgain`.
- **Cost:** such a copy needs `rows`.
