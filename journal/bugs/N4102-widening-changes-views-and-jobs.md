# N4102: widening a column changed what views and queued jobs computed

**Found by** an independent tester (a model).

**How it showed.** A view gave `c / 2` as 2.5, and as 2 once `c` had gone from `decimal(10,0)` to `long`. A queued `UPDATE` stored 2.00. A view's `UNNEST` broke when its array became `json`. A swap did the same.

**Cause.** Views and jobs were checked only for dropped columns. Only `expr` and `where` compared types.

**Fix.** All three go by `Column.kind`. The catalog refuses a widening or a swap that changes the kind of a column which a view needs. A view notes the kinds that it was bound to, so one that races with a widening is bound again, and reads an older snapshot's column as today's type. A job compares its [signature](../meaning-of-stored-sql.md).

**Cost.** Such a widening is refused even under a view that only hands the column on. Replace the view first.

**Tests.** `ViewRulesTest`, `JobNamesTest` and `RandomDdlTest`.
