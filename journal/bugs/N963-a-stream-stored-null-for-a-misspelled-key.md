# N963: a stream stored null for a key with a wrong letter

**Cause.** One record cannot show whether `user_ip` is a slip for `user_id`, and the same offsets must give the same rows on any writer. So [N962](N962-stream-key-in-another-case.md) left it open.

**Fix.** Waiting changes no row. If a task has read at least 10 records, and each has a near key and lacks the right one, the task shows nothing more and its stream stalls with both names.
It reads ahead meanwhile, and goes back to its offsets once a record breaks the pattern or the table changes. An heir first reads what it owes, or else the `PUT` that corrects the path would wait for it for ever.

| Option | Why not |
| --- | --- |
| Stall without reading ahead | A stream with a rare `user_id` would stop for good, whenever its task moved. |
| Stall at the first record | Each quiet stream with an optional field would stall now and then. |
| Reject the records | Which ones would depend on where a task began. |

**Second fix.** An independent tester, which was a model, showed that one heartbeat, or one right record before a bad deploy, ended the watch for the task's life. A stream now has the rule of a batch: only a record with both keys shows that they are two fields.
A task counts the records that have the near key alone, each offset once, and stalls at ten. A replay stops by the same rule.

Another tester found two false stalls in that. Records that `where` drops were enough for a stall, and now are only if it reads that column. And a new task or a replay had forgotten that a record had both keys.
A task now tells the catalog, which hands up to 64 such pairs down to its successors.

We considered stalling only at ten such records in a row, until a right one comes. That stores the nulls whenever one of several producers is wrong.

**Test.** `MisspelledKeyTest`, `RecordKeysTest`, and the streams of `FormatsAgreeTest`.

**Cost.** A right definition stalls too, for as long as no record has both keys. An unstored column for the near key ends that.

**Left.** Each task may store up to nine such rows before it stalls, and `RecordKeysTest` marks that. We tried a limit of one, with which that test passes.
But a single record with `user_ip` and no `user_id` then stops its stream until the table is changed, and that is a valid record whose rows are promised within a second.
It differs in nothing from a slip, so no rule stores the one and holds the other. Holding it for a while only delays the same choice. `required` is how a table says which is meant.
