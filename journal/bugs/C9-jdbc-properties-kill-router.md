# C9: large JDBC properties killed the router

**Found by** an independent tester, which was a model. Forty connections each kept a `sqlQueryId` of 15 MB.

**Cause.** The endpoint skipped the limit on JSON, and kept settings and ids unchecked.

**Fix.** A request has at most 4 MiB and must be UTF-8. A connection's id and each kept setting have at most 1,024 characters.

**Test.** `JdbcTest.aRequestIsBoundedAndMustBeUtf8`.
