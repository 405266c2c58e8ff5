# N3080: a repeated `INSERT` wrote again once its table was dropped

**Found by** [a trial of DDL](../views-and-ddl-tested.md), before any release had `INSERT`.

**Cause.** The statement was known only by its producer, which is filed under a table. That gave three ways to write twice.

- The table was dropped, and the repeat met a new one of its name. It might be a copy, or an undo might bring the first back beside it.
- The repeat had already asked whether it was new when the first sending was committed and its table renamed. Its commit looked only in its own table.
- In a unique table, a repeat with other rows was told that the first sending had taken effect while that could still be taken back.

**Fix.** The commit of such a batch looks in every table. A drop takes back the unsealed ones, and the catalog remembers at least the last 250,000 of the others.
Since these producers now count across tables, an append may not give a name like theirs. The router acknowledges a repeat only once the first sending is sealed.
`InsertRulesTest` has the first two ways. The third was found by reading, and has no test of its own.

**Passed over.** The memory of jobs' `requestId`s would need no new state. But a table with many `INSERT`s would push jobs out of it, which could then run twice.

**Still open.** A repeat writes again once its id is forgotten, which now takes 7 days and 65,536 later statements. `RequestRulesTest.anInsertIsRecalledHoweverLateItsRepeatComes` shows that, and is marked as a known bug.
