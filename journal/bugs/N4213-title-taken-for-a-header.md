# N4213: a title row made a dimension table's values null

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A sheet of rates had `Currency,EUR` above its header. It got 200, every rate was null, and there was a currency named `Currency`. A repeated header and a total became rows too.

**Cause.** The header was the first row that named any column. In a table of events, such rows fail for their time.

**Fix.** The header is the one of the first eleven rows that names the most columns. The rows above it must look like titles. A row that repeats the header is refused, and so is one that says `Total` and has the sum of a column.
The word alone would not do, since it may be a key.

**Cost.** Sums are kept only for the first 10,000 rows of each piece of a file, so a total below that is stored as a row.

**Test.** `SheetsTest`.
