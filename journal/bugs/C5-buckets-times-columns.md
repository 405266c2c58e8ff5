# C5: one batch over many hours of a wide table killed every writer

**Found by** an independent tester, which was a model: a row for each hour of a year, in a table of 1,000 columns.

**Cause.** A batch was charged for its rows. Splitting it made objects for each bucket and column, and each segment takes 60 bytes a column
however few its rows: 600 MB and 530 MB here, none of it counted. Nor was the copying of long strings into segments.

**Fix.** Buckets are views of one batch, made one at a time. The segment writer's own budget draws on the writer's memory for appends, so
all that encoding takes is charged before it is allocated. A batch whose segments could never fit gets 413 at once, with its buckets and
columns named. A group of scattered batches that does not fit is committed batch by batch. A replace's writer flushes while it divides rows
among buckets.

**Test.** `AppenderTest.aWideTablesBucketsAreChargedForTheirSegments`, and `MemorySweepTest.manyBuckets`.

**Cost.** On small heaps, some batches that used to get through on uncounted memory get 429 or 413.
