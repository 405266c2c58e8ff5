# N3020: SQL stored null in a NOT NULL column

**How it showed.** `UPDATE`, `MERGE` and `REPLACE` stored null in a `required` column. `INSERT` did not, since it is an append. We first guessed that identities and keys were open too, but the job's search for repeats refuses their nulls.

**Cause.** `required` began as a rule for input, and the manual said that SQL could still write null. DDL then spelled it `NOT NULL`, which promises more.

**Options.**

| Option | Verdict |
| --- | --- |
| Check each batch in a job's writer, as its times are checked | A column can become `required` after rows were stored. An edit rewrites whole segments, so one older null would stop every `DELETE` beside it. |
| **Wrap each value that a statement assigns** | It fails only for rows that are written. A `REPLACE` that copies the target's own column is left as it is, so it still copies nothing. |

**Limit.** A `REPLACE` that takes the column through a window, a union or a grouping is checked, and so fails on older nulls. It says which column.

**Tests.** `NotNullTest`, of which 20 cases failed, and one in `DdlTest`.
