# E8: a tenant went on reading an open JDBC result after its filter was narrowed

**Found by** an independent tester, which was a model.

**Cause.** A result was kept under the tenant's name alone.

**Fix.** It remembers the tables and filters that it was made under, and a `fetch` with any others is refused. Filtering the rest again is not
possible, as the result need not hold the filter's columns.

**Test.** `TenantsTest.anOpenJdbcResultEndsWhenItsFilterChanges`.

**Cost.** Widening a filter ends the tenant's open results too.
