# E12: a token that may only read could feed a backfill

**Found by** an independent tester, which was a model. A tenant exported invented rows to `day=2024-01-01/`, and a backfill of that folder committed them.

**Cause.** Any token could export to any empty folder of the lake. A backfill refused such files only in a subfolder, on the guess that whoever names the very folder knows what is in it. A scheduler does not.

**Fix.** Such a token still exports to any empty folder. Its files' names say whose they are (`ReadersFiles`), and nothing reads them: no backfill of their folder, of a parent or of the one file, and no `load`.
A backfill passes over them, with their markers and drafts, so they cannot stop it either. The token is refused the few names of folders that get their neighbours refused, and the folder of a writer's unfinished export.

Passing over can lose rows too. An analyst exports 24 hours with a read token and corrects one, and a backfill of the parent would empty the other 23.
So a replace that has passed over a read token's files must not leave fewer rows, unless it has `allowEmpty`. A tenant's files have no such effect.

| Option | Verdict |
| --- | --- |
| A setting with the prefixes that readers may use, empty by default | This was the first fix. Every tenant's export that had worked got 403, and three testers' scripts passed or failed for that alone. |
| Refuse any folder that holds such files. | A tenant could stop a nightly backfill. The check also missed a URI that names the one file, `load DIR/*.parquet`, and a folder with a line break in its name. |
| Refuse an export beside other files. | Tomorrow's partition looks like any other empty folder. |

**Tests.** `DataFilesTest.aReadersExportIsNeverReadAndStopsNoOtherFile` and `norIsOneOfItsFilesThatIsNamedByItself`, and `TenantsTest.aReadersExportNeitherFeedsNorStopsABackfill` and `aReaderCannotTakeTheFolderOfAWritersExport`.

**Left.** Other programs do not know the mark. A reader that comes first can take a name that a writer will want, whose export then gets 409. Its files count towards a backfill's 100,000.
