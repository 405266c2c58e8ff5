# E12: a token that may only read could feed a backfill

**Found by** an independent tester, which was a model. A tenant exported invented rows to `day=2024-01-01/`, and a backfill of that folder committed them.

**Cause.** Any token could export to any empty folder of the lake. A backfill refused such files only in a subfolder, on the guess that whoever names the very folder knows what is in it. A scheduler does not.

**Fix.** Such a token still exports to any empty folder. Its files' names say whose they are (`ReadersFiles`), and nothing reads them: no backfill of their folder, of a parent or of the one file, and no `load`.
A backfill that finds some is refused. With `skipReaders` it passes over them, and over their markers and drafts, so that they cannot stop a scheduled one. The token is refused the few names of folders that get their neighbours refused, and the folder of a writer's unfinished export.

**What failed.** The second fix passed over such files unasked, unless a replace then left fewer rows. An independent tester backfilled a folder with one export an hour, of which one was a reader's, and lost that hour:
in an append, in an empty interval, and where another hour had grown. A hostile export and one that is meant to go back look the same, so no default can both never stop and never lose. The request must say it.

| Option | Verdict |
| --- | --- |
| A setting with the prefixes that readers may use, empty by default | This was the first fix. Every tenant's export that had worked got 403, and three testers' scripts passed or failed for that alone. |
| Refuse any folder that holds such files, with no way on. | A tenant could stop a nightly backfill. The check also missed a URI that names the one file, `load DIR/*.parquet`, and a folder with a line break in its name. |
| Refuse an export beside other files. | Tomorrow's partition looks like any other empty folder. |

**Tests.** `DataFilesTest.aReadersExportIsNeverReadAndCanBePassedOver` and `norIsOneOfItsFilesThatIsNamedByItself`, and `TenantsTest.aReadersExportFeedsNoBackfill` and `aReaderCannotTakeTheFolderOfAWritersExport`.

**Left.** Other programs do not know the mark. A reader that comes first can take a name that a writer will want, whose export then gets 409. Its files count towards a backfill's 100,000.
