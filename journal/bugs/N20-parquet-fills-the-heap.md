# N20: `load` runs out of memory on an ordinary Parquet file

**Found by** an independent tester, which was a model.

**How it showed.** A file from DuckDB with three strings of 320 characters filled 1 GiB. The command failed, called the file damaged, or hung.

**Cause.** The library inflates eight pages of each column ahead, and each of its threads keeps a buffer for its largest page. DuckDB's pages are whole row
groups, here 40 MB. Closing the reader waits for threads that the shortage may have killed.

**Fix.** One page of a column at a time, and for larger pages fewer threads, fewer slices in flight and fewer files at a time. If the heap still runs out, the reader is abandoned, and the message says what to do.

**Failed attempt.** Limiting only the library was not enough: the slices in flight already had the whole heap as their budget.

**Not done.** A reader for each row group would need no internal setting of the library. But it would move the cuts between batches, which a repeated `load` relies on.

**Test.** `FormatsTest.rowGroupsOfLongStringsAreReadWithinTheHeapOrTheHeapIsBlamed`.

**Cost.** One column's pages are inflated in turn. Columns still go side by side. The footer gives only the size of a column in a row group, so a file with large
groups of small pages gets as few as a quarter of the readers too.
