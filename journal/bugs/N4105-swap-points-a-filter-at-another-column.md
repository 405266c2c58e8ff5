# N4105: a rebuild and a swap pointed a tenant's filter at another column

**Found by** an independent tester (a model).

**How it showed.** The name `owner` had passed to another column, and a filter said `"owner#0" = 1`. After `CREATE TABLE AS SELECT *` and a swap, the tenant saw another customer's row. So did one whose outdated `owner = 1` had been refused.

**Cause.** A filter's names are resolved by the past of the table's columns. The filter stays with the table's name, and a rebuilt table has no past.

**Fix.** A swap gives each column the names that filters had for its namesake, and withholds those of its own that meant anything else. A withheld name gets 403, also in snapshots.

Two renames, a drop and a rename, and a rename and a `CREATE TABLE` had the same fault, so `FilterRules` treats them alike. It finds the former table by a memo of who left the name, which lasts for at least 4,096 further entries in the catalog's memory of definitions, and only while that table exists or its drop can be undone. A table that is created after a drop begins afresh, since a script that makes it again from its first definition must not lock its tenants out.

**Cost.** `"owner#0"` gets 403 after such a swap, and must be rewritten with the column's present name.

**Tests.** `FilterRulesTest`, `RenamedFiltersTest` and `RandomDdlTest`.
