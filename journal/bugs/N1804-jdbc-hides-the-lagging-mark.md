# N1804: JDBC, the metrics and the query log ignored the lagging mark

**Found by** reading where the partial mark is used.

**Fix.** `varve_query_marked_total` and `sys.queries` have the mark. Over JDBC it is the catalog name `lagging`, as for a stale answer.
A partial answer is waited out there, but a backlog can take hours, and would stop every dashboard. So no query waits for it.

**Test.** `LaggingAnswersTest.jdbcTheMetricsAndTheQueryLogHaveTheMark`.

**What failed.** At first `refuseStale=true` waited for the mark to go, and failed at the timeout. That broke programs which release 0.4.0 had answered (N1880), so it was taken out.
