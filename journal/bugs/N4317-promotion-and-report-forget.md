# N4317: a promotion forgot the original's stores, and going back forgot new producers

**Found by** an independent tester (a model), on 0.6.0. After a failover, an erasure succeeded while an old store's disk had the value. And the report of going back did not name a producer that had begun after the backup.

**Cause.** Only a restore in place noted the running stores as stopped. And the report read only the backup's producers.

**Fix.** A promotion notes them too, and the report adds the later state's producers, from `seq` 0.

**Tests.** In `StandbyTest`, `aPromotedClusterKnowsTheOriginalsStoresButNotTheirAddresses` and `theReportOfGoingBackNamesAProducerThatBeganAfterTheBackup`.
