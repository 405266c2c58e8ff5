# N4415: Postgres and JDBC gave no sign of rejected records

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A total was 1 where Kafka's events made 50,001, with no warning.

**Cause.** Only `QueryEndpoint` read `Age.rejects`.

**Fix.** Postgres sends a warning, and JDBC's catalog name has the word `rejected`. `refuseMarked` still lets such answers pass, as over HTTP.

**Cost.** One notice for each such answer, and that of N4414.

**Test.** `LaggingAnswersTest.driversTellOfRejectedRecordsUntilThoseAreDiscarded`
