# N4105: a rebuild and a swap pointed a tenant's filter at another column

**Found by** an independent tester (a model).

**How it showed.** The name `owner` had passed to another column, and a filter said `"owner#0" = 1`. After `CREATE TABLE AS SELECT *` and a swap, the tenant saw another customer's row. So did one whose outdated `owner = 1` had been refused.

**Cause.** A filter's names are resolved by the past of the table's columns. The filter stays with the table's name, and a rebuilt table has no past.

**Fix.** A swap gives each column the names that filters had for its namesake, and withholds those of its own that meant anything else. A withheld name gets 403, also in snapshots.

**Cost.** `"owner#0"` gets 403 after such a swap, and must be rewritten with the column's present name.

**Tests.** `RenamedFiltersTest` and `RandomDdlTest`.
