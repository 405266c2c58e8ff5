# N1420: a changed file counted twice after a restore during its load

**Found by** a model that read the code, and shown with `restore --force` by an independent tester, which was a model too.

**Cause.** A restore can take a load's first batch, while the command goes on to add later ones under other producers. The next run asked only for the first, and took a changed file for one of which the table had nothing.

**Fix.** It asks for each producer that the record says the attempt has used. A load also ends by asking whether the table still has all its batches.
Without that, a corrected file was marked as finished, and no later run added the lost rows.

**Test.** `LoadRerunsTest.aChangeIsNoticedIfTheTableHasOnlyALaterBatch`. **Cost.** Up to 32 more questions for each file of several batches, and for each earlier attempt of which the table has nothing.
