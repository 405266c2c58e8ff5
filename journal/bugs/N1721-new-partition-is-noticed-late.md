# N1721, N1701: a new partition's records were missing for 9 s, with no mark

**Found by** two testers, which were models.

**Cause.** A task asked for the topic's partitions every 6 s, and only between fetches, which a broker holds for 4 s on a quiet topic.

**Fix.** It asks every 1.5 s, also during a fetch, and a quiet fetch is held for 2 s. The new partition's task [lags from the start](N1803-new-stream-starts-level.md).

**What failed.** We first only asked every 2.5 s. The question waits behind the held fetch on its connection, so records were still missing for 5.1 s.

**Test.** `LaggingAnswersTest.aNewPartitionsRecordsShowWithinFiveSecondsOrAreMarked`.

**Cost.** Each task sends Kafka up to four times as many metadata requests, and an idle one twice as many fetches. That was not timed.
