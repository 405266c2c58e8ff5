# W61: the console showed what had not happened

**Found by** an independent tester of 0.4.0, which was a model, in Chromium. The API's figures were right in each case.

| It showed | Cause | Fix |
| --- | --- | --- |
| An undo that was cancelled, as done | A plain table's undo is recorded as done, so History and Lineage never looked at its state. A unique table's is a job. | Both go by the undo's commit. History lists an undo that failed or is not finished as that. |
| A snapshot of other tables, as "all tables" | The page ignored `tables`. | It lists only snapshots that hold this table. |
| A count as a chart's series, and bars without their numeric key | The keys were guessed from the values. [W44](W44-console-sums-and-charts.md) had only refined that guess. | The router names the keys of the grouping in `X-Varve-Keys`. If the keys leave two rows at one point of a line, no line is drawn. |
| A unique table's replace without its carried rows | A carry rewrites segments, which then looked like appends after the commit. | They are told apart by the commits of their rows. |
| A column that is not stored | No filter | It is left out. |
| A unique table's undo with a version that no segment has | Its lock was taken for a replace's. | An undo has no lineage of its own. |
| "No replace yet", after 64 jobs on other tables | One list for all tables dropped its oldest. | The table with the most entries makes room, and the sentence claims less. |
| A dropped table's jobs under its successor | Jobs were matched by the table's name. | Those from before the table's creation are left out. |

An undone `DELETE` now shows the buckets that it had changed. Long lines have tips, a span that crosses midnight has both dates, a long statement no longer stretches its row
in Jobs, and "rows" says when it counts only the window. The grid still stops at 1,000 rows, and says so.

**Options for the keys.** Parsing `GROUP BY` in the page would have been a second parser. Asking for `EXPLAIN` runs the query twice, and gives text. The header is computed only for
requests with `sqlTypesHeader`.

**Tests.** Six in `ConsoleTest`, from `aChartsKeysAreThoseOfTheGroupingWhateverTheValues` on, and `PainterTest.aBusyTablePushesOutNoOtherTablesOnlyReplace`. The test of the column that is not stored
at first passed without the fix, since it looked only at the start of the list.

**Tables of one name.** A job does not record its table's id, and the undo of a drop gives the table a new one. History at first took the previous drop for the start of the table's past.
That listed an earlier namesake's dry runs and undos once its drop had expired, and nothing in the catalog could tell them apart. So from version 5 of the rules, the undo's job records the old id, which is the commit that created the table.
The page follows those back. Giving every job its table's id would not have been enough, since the old id must still be tied to the new.

`aTableThatIsBroughtBackHasItsOwnPastAndNotThatOfANamesake` and `norThatOfAnEarlierNamesakeWhoseDropHasExpired` test that. The second at first passed without the fix, since the page still showed the history from before the drop.

**Cost.** An undo from before the upgrade was finalized has no such record. History then begins at the table's oldest change that can be undone, and leaves out its dry runs, undos and snapshots from before that.
After two such undos, it can still list those of a namesake from between the first drop and its undo, once that namesake's drop has expired.
