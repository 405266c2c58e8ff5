# W72: a file's last batches were loaded again under a looser `where`

**Found by** an independent tester, which was a model. It loaded a file that was sorted by country, removed the filter, and loaded the file under another name. 11,749 rows came twice.

**Cause.** A slice that the filter empties gives no batch, so the later ones have other numbers under another filter. Without a record, only the first batch was compared.

**Fix.** The last batch that the table has before each gap is sent again too, and the cluster refuses other contents. Numbering empty slices would have broken the loads that 0.4.0 began.

**Test.** `LoadRerunsTest.aMovedFileThatALooserFilterCutsInAnotherWayIsRefused`. **Cost.** A repeat without a record sends one more batch.
