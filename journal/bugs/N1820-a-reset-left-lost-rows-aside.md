# N1820: a reset did not give up a lost file of rows that were set aside

**Found by** a model that read the code for [N1382](N1382-one-lost-file-stops-a-unique-table.md). No release had it.

**How it showed.** A bucket had lost a file, and then a file of its rows that were set aside. After the first was back, the bucket stayed closed, and the reset that the manual advises changed nothing.

**Cause.** If a merge of such rows met the loss, only the worker knew of it. It kept the bucket closed for that file, so no seal tried the rows and told the catalog.

**Fix.** Such a file closes its bucket only once the catalog has the loss on record.

**Test.** `SetAsideTest.aLossThatAMergeHasFoundIsGivenUpByAReset`.
