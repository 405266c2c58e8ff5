# W5: a committed batch is refused when it comes again

**Found by** an independent tester, which was a model.

**How it showed.** A batch was committed and its answer lost. A row then passed the retention horizon, or a column became `required`. The repeat got 400,
and mending it as the manual says stored the batch twice.

**Cause.** The writer parsed a batch under today's definition before the catalog compared its `seq` and hash.

**Fix.** A writer that would answer 400 or 413 to a numbered batch first asks the catalog with `RecallBatch`, which needs only the text's hash. A repeat
gets 200 `duplicate`, and other contents under a used `seq` get 409. A part that is already stored is compared by its hash, and not parsed at all.
Asking before every batch would give the same answers, and cost each a log entry.

**Left.** A repeat that is refused while its first copy is still on its way to the catalog gets 400. The mended batch then gets 409.

**Test.** `RepeatsTest.aBatchIsADuplicateThoughItWouldBeRefusedToday`, and the same for a part.

**Cost.** One log entry for each refused batch that has a producer.
