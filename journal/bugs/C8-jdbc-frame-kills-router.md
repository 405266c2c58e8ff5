# C8: one JDBC query killed the router

**Found by** an independent tester, which was a model. A join repeated a text of 200 KB in 5,000 rows.

**Cause.** A frame was 5,000 rows of any size, and Avatica's handler built it as a string and then as bytes, neither of them counted.

**Fix.** A frame ends at about 1 MiB. Its cells and its JSON are charged to the queries' memory, and the JSON has a result's limit, which also
bounds one wide row and the catalog's listings.

**Test.** `JdbcTest.wideRowsComeAFewAtATimeAndOneThatIsTooWideIsRefused`.

**Cost.** Wide results take more requests.
