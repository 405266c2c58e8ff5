# N1721, N1701: a new partition's records were missing for 9 s, with no mark

**Found by** two testers, which were models.

**Cause.** A task asked for the topic's partitions every 6 s, and only between fetches, which a broker holds for 4 s on a quiet topic.

**Fix.** It asks every 2.5 s, also during a fetch. The new partition's task [lags from the start](N1803-new-stream-starts-level.md).

**Test.** `LaggingAnswersTest.aNewPartitionsRecordsShowWithinFiveSecondsOrAreMarked`.

**Cost.** Each task sends Kafka a metadata request every 2.5 s, and an idle one wakes for it.
