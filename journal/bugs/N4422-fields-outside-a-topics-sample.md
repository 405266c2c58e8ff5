# N4422: a topic's fields outside its sample are lost

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** With `tax` only in partitions 4 to 7, the new table had no such column. An earlier `52.50` in a column of whole amounts was rejected.

**Cause.** `TopicSampler` reads the last 25 records of four partitions, and the editor cannot add a field.

**Still open.** Reading every partition would end the test's case, but not that of a rare field.

**Test.** `ConsoleTest.aFieldOfOnlyTheLaterPartitionsIsOffered`
