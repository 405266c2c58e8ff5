# N1804: JDBC, the metrics and the query log ignored the lagging mark

**Found by** reading where the partial mark is used.

**Fix.** `varve_query_marked_total` and `sys.queries` have the mark. Over JDBC it is the catalog name `lagging`, as for a stale answer.
A partial answer is waited out there, but a backlog can take hours, and would stop every dashboard. So only a connection with `refuseStale=true` waits.

**Test.** `LaggingAnswersTest.jdbcTheMetricsAndTheQueryLogHaveTheMark`.

**Cost.** Such a connection's queries fail at their timeout while a stream of their table is behind or stalled, unless it sets `live=false`.
