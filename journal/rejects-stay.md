# Rejected records wait for a decision

## The problem

A stream rejected 400 records of 1,000. Only counters showed it, since the warning needed more than half, and `--strict` exited with 0. After 7 days the records were deleted, and by then Kafka has usually deleted them too.
The example alert watched the counter's rise, so it went quiet after 10 minutes.

## Choices

- **Any kept record is a problem.** Any threshold lets some loss pass in silence. The stream's state in the timeline changes only with the first record and the last, so a steady flow of them costs the feed nothing.
- **Nothing expires, and the stream stalls at its bound.** Dropping the oldest would keep the stream going, but would lose records that nobody has seen. A stall loses nothing while Kafka keeps the rest. The price is that a stream which always rejects a few now stalls in the end, so an alert pages at half.
- **It is no mark.** `refuseMarked` turns marks into 503. One bad record from any producer would then fail every dashboard of that table until an operator came. So it is a header of its own, which only `--strict` acts on.
- **Deleted streams are reported by the leader,** since the timeline does not list them. Refusing to delete such a stream was the alternative, but deleting and creating a stream is the manual's way out of several troubles.

## What expiry had been hiding

Files were merged only within an hour, and a stream stalls at 6,000 files. Without expiry, one bad record an hour would stall it after 250 days, with a few hundred kilobytes kept. Files that are over 8 days older than the latest are now merged by size alone.
A merged file used to take its latest input's time. The catalog forgets a stream's former format an hour before its oldest file's time, so such a merge would have lost the format of its older records. It now takes the earliest.

`varve_streams_stuck` did not count a stream that had stalled at the bound, so that stall paged nobody.
