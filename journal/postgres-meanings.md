# A statement over Postgres means what it does there

**Problem.** Varve's SQL follows Druid. Tools that speak the Postgres protocol write `SUM(cents) / 100`, and got 1 for 1.5 with no error. The manual listed 13 such kinds, and testers had found a dozen more.

| Option | Why not, or why |
| --- | --- |
| Respell tokens, such as `SUM(x)` to `CAST(SUM(x) AS DECIMAL)` | Views and jobs would need nothing. But most differences depend on types, which tokens do not tell. |
| Change the meanings for everyone | It would break Druid's clients, and stored definitions. |
| New functions in the engine | Older stores would refuse such plans during an upgrade. |
| A flag in the binder, which builds Postgres's meaning from the engine's own functions | Chosen. Stores know nothing of it, and plans over HTTP are unchanged. |

The flag is part of a statement's shape, so the two meanings never share a cached plan. The cache of lexed texts went by the text alone, and would have undone that. A view and a job store it, once the upgrade is finalized. A tenant's filter is always bound without it.

**A wrong guess.** The first plan made every `SUM` a `numeric`. But `SUM(CASE WHEN ... THEN 1 ELSE 0 END) * 100 / COUNT(*)` truncates in Postgres, because a sum of `integer`s is a `bigint`. That would have made a right answer wrong, so the binder now tracks which whole numbers are `integer`s there. It takes any written whole number for one, even above 2^31.
Likewise, rounding a double's halves to even was wrong for results that are doubles only here, such as a sum of quotients. Those are now typed as exact.

**How it was checked.** 127 statements ran in three zones on a cluster of processes and on PostgreSQL 18, over one table with nulls, halves and times around changes of clocks. What still differs is in [N4541](bugs/N4541-thirteen-differences-from-postgres.md).
