# N4107: listings under a snapshot named a view's hidden columns

**Found by** an independent tester (a model).

**How it showed.** A view had taken a table's name. Under an earlier snapshot, `GET /v1/tables/clicks`, `INFORMATION_SCHEMA` and Postgres's catalog gave a tenant the table's columns.

**Cause.** Only `SHOW` and `DESCRIBE` were given today's views.

**Fix.** All listings read `Timeline.through`, which puts today's views in the place of the tables that had their names.

**Cost.** None.

**Tests.** `DdlTest.aSnapshotListsNoTableThatAViewHidesToday` and `SqlServiceTest`.
