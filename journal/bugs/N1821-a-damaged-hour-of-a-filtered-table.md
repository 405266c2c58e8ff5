# N1821: the runbook's backfill of a damaged hour was refused on a table with a `where`

**Found by** an independent tester, which was a model.

**How it showed.** The refusal said that the table "has rows that cannot be read like them", and the runbook did not mention `--rows events`.

**Cause.** If the `where` would drop rows of an unmarked file, a backfill looks for such rows in the table, since the file may then hold corrected rows. A damaged hour cannot answer that.

**Fix.** The refusal stays, since taking the rows for events could drop corrected rows without a word. It now gives its true cause, and the runbook gives the option.

**Test.** `BackfillGuardsTest` in `core`.
