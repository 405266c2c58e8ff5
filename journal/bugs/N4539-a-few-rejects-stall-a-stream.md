# N4539: a stream that always rejects a few records stalls in the end

**Found by** a review of the journal and the manual, by a model.

**How it showed.** With one bad record in a hundred and a small bound, 300 of 2,000 good rows arrive.

**Cause.** [Rejected records never expire](../rejects-stay.md), and a stream stops at their bound so that it loses none.

**Not fixed.** No fix has been tried since that review. The marked test is `RejectedRecordsTest.aStreamThatAlwaysRejectsAFewRecordsGoesOn`.
