# N25: `load` refuses two kinds of export (open)

**Found by** an independent tester, which was a model.

**How it shows.** A column that has the time field's name and a `path` is named twice in a CSV or Parquet export. A text export spells times of January 11 to 30, 1970
as numbers, which are taken for the wrong unit. Both files are refused, and nothing is stored.

No fix has been tried, and there is no test.
