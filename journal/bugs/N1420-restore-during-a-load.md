# N1420: a changed file counted twice after a restore during its load

**Found by** a model that read the code.

**Cause.** A restore can take a load's first batch, while the command goes on to add later ones under other producers. The next run asked only for the first, and took a changed file for one of which the table had nothing.

**Fix.** It asks for each producer that the record says the attempt has used.

**Test.** `LoadRerunsTest.aChangeIsNoticedIfTheTableHasOnlyALaterBatch`. **Cost.** Up to 31 more questions for each earlier attempt of which the table has nothing.
