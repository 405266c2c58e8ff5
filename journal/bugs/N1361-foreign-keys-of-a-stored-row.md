# N1361: foreign keys of a stored row took memory for each column

- **Found by:** its author, which was a model.
- **How it showed:** it was read in the code, before any release. Each of up to 4,000 unknown keys was noted against each place of each column, which in the widest table makes millions of objects.
- **Cause:** in a stored row, any unknown key may stand for any missing column.
- **Fix:** an object's unknown keys share one list. The names within an unread object are also judged as they pass, and no longer gathered.
- **Test:** `RowGrowthTest.thousandsOfForeignKeysInAStoredRowTakeLittleMemory`.
- **Cost:** none.
