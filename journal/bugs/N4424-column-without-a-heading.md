# N4424: the console drops a column that has no heading

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** Its values were left out of the new table, with no note.

**Cause.** `SampleFields.readCsv` passes over empty names.

**Still open.** No fix has been tried.

**Test.** `SampleFieldsTest.aColumnWithValuesIsOfferedThoughItHasNoHeading`
