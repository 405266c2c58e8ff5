# N10: a failed read makes a whole backup count as damaged

**Found by** an independent tester, which was a model.

**How it showed.** S3 refused the second piece of a backup of over 8 MiB. `restore --force` skipped it, went back to the one before, and exited with 0, with 100 of 600 rows.

**Cause.** `Envelope` took every failure inside the parser for damage, also that of the stream beneath it.

**Fix.** The stream remembers its own failure, and that is what is thrown. It holds for every snapshot and timeline that is read. Apart from that, a restore that would skip the newest backup needs `--accept-loss`.

**Test.** `RecoveryTest.anOutageInTheMiddleOfABackupIsNoDamage`.

**Cost.** None.
