# N4054: an append read `report.bak`, and passed over `_late.csv`

**Found by** an independent tester (a model).

**How it showed.** Both jobs succeeded, with 190 for 100 and with 100 for 190.

**Cause.** Appends went by Hadoop's rule for unknown names, while backfills refused them.

**Fix.** All go by the backfill's rule, which has learnt the shards of Redshift and Kafka Connect, and times in rotated logs' names.

**Cost.** Directories with names such as `a.dat` or `a.log.web01` are refused.

**Test.** `DataFilesTest.aNameThatMayOrMayNotBeOfRowsIsRefused`.
