# N4430: the console refuses some sound samples

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** One record that is not JSON blocked a topic. A header `[Date],n` was taken for NDJSON. Epoch times beside an ISO date failed on the page's own suggestion.

**Cause.** `SampleFields` refuses any bad line, `samples.js` goes by the first character, and one format serves all of a table's times.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.oneBadRecordDoesNotBlockATopicsSample` and `aSoundFileHasAPreview`
