# N4052: a copy counted twice if it came with its original

**Found by** an independent tester (a model).

**How it showed.** `report.csv` and `report (1).csv` gave 214 if one run of a schedule met both, and 107 if two did.

**Cause.** A file was compared only with those of earlier jobs.

**Fix.** Appends and both kinds of backfill read equal files of one partition once. The parts of an export are exempt, since they can only be equal if the table had those rows twice.

**Cost.** Equal files of other writers that both hold real rows now count once, as they always did for `load`.

**Test.** `TakenFilesTest.aCopyBesideItsOriginalCountsOnce`.
