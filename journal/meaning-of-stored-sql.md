# What stored SQL means

**The problem.** Jobs, exports, views, a table's `expr` and `where`, tenants' filters and cached plans keep SQL as text, and bind it again later. Each guarded its meaning with a list of the changes that its author had thought of.
Independent testers (models) found what the lists lacked: an added column emptied a table ([N4100](bugs/N4100-column-change-redirects-a-queued-job.md)), and a widening cut off cents ([N4102](bugs/N4102-widening-changes-views-and-jobs.md)). N4101 and N4103 to N4105 are of the same kind.

## Jobs

| Option | Verdict |
| --- | --- |
| Extend the lists, with added and widened columns | A name can be captured through a subquery, a `LOOKUP`, a list of aliases or a `MERGE`'s values. No list finds the next way. |
| Fail a job at any change of its tables | Simple, but adding a column would fail every waiting correction. |
| Hide later columns from the binder, as views do | It keeps the meaning, but `REPLACE ... SELECT *` would then fail over a new column's values, which it copies today. It does nothing for drops and widenings. |
| Store the bound plan, or a digest of it | The plan would become a stored format. Any change to the binder would fail the jobs that wait through an upgrade. |
| Store the definitions, and let the worker bind the text to both | **Chosen.** One program makes both signatures, and a job whose tables are unchanged is bound once. |

Plans cannot be compared as they are, since a reference is a place in a row, and places shift with a table's width. `Derivations` gives each value a digest of how it is computed, down to the ids of columns.
What is not used then has no part in the result. A decimal's precision and `NOT NULL` change the checks in a plan and not its values, so both bindings get today's.

Two first guesses were wrong:

- Each operand's SQL type was part of the digest. That failed a `MERGE` over the widening of a column to which it only gave null. The engine's operations already say what is computed, so types count only for joins and pending comparisons, which are lowered later.
- A dropped column of the target was always left out of the comparison. But a `MERGE` that inserts by position then puts that column's value into one that was added.

## Views, `expr` and `where`

The catalog cannot bind SQL, and a router's check of a view would race with the next view. But these texts have their names tied to ids, so only a column's type can change their operations.
So the catalog compares `Column.kind`, as the router does for `expr`. That refuses more than a signature would, such as a widening to `long` under a view that only hands the column on.
Reading the column as its old type was no way out: a later value may have 19 digits, or be no array.

## Tenants' filters

A filter has no moment of binding, so it has no signature to keep. Its names must each have had one meaning under the table's name.

| Option | Verdict |
| --- | --- |
| Refuse a swap once a name has passed to another column | The manual's way to change a type passes a name, so such a table could never be rebuilt. |
| Copy the generations to the new table | They also name segments' layouts and exports' columns, and say nothing of the new table's own former names. |
| Note on each column what the swap made of its names | **Chosen.** Tables without renamed or dropped columns get no note. |

## Cached plans

Binding again is what the cache is there to avoid. The same text over the same resolved names has the same signature, so a plan checks those.

Finding and filling a dashboard's cached plan, and checking it again at its scan, took 113, 118 and 114 ns before, and 123, 123 and 127 ns after. The two builds ran alternately, in a loop on one thread of a shared machine, and each figure is the best of 15 rounds. The query was not timed on a cluster.
