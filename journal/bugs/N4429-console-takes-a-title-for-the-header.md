# N4429: the console takes a title row for the header

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** A file with a title or `sep=;` was refused, though appends allow title rows.

**Cause.** `SampleFields.readCsv` takes the first row. An append finds the header by the time field, which is not yet known here.

**Still open.** No fix has been tried.

**Test.** `SampleFieldsTest.aTitleIsNotTakenForTheHeader`
