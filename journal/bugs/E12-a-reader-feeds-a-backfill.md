# E12: a token that may only read could feed a backfill

**Found by** an independent tester, which was a model. A tenant exported invented rows to `day=2024-01-01/`, and a backfill of that folder committed them.

**Cause.** Any token could export to any empty folder of the lake. A backfill refused such files only in a subfolder, on the guess that whoever names the very folder knows what is in it. A scheduler does not.

**Fix.** Such a token can export only under `lake.readerLocations`, which is empty by default. A backfill refuses a folder with such files at any depth.

| Option | Verdict |
| --- | --- |
| Only refuse in the backfill. | A tenant could still stop a nightly backfill, or feed `load DIR/*.parquet` and Spark. |
| Only add the setting. | Files from before the upgrade would still be read, and so would new ones if both settings name the same place. |

**Tests.** `DataFilesTest.aFolderWhoseFilesAreNotJustItsRowsIsRefused` and `TenantsTest.aTenantsExportReachesNoBackfill`.

**Cost.** Tenants' exports get 403 until the setting is given. Tenants still share those places with each other.
