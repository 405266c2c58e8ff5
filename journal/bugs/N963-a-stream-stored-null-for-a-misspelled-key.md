# N963: a stream stored null for a key with a wrong letter

**Cause.** One record cannot show whether `user_ip` is a slip for `user_id`, and the same offsets must give the same rows on any writer. So [N962](N962-stream-key-in-another-case.md) left it open.

**Fix.** Waiting changes no row. If a task has read at least 10 records, and each has a near key and lacks the right one, the task shows nothing more and its stream stalls with both names.
It reads ahead meanwhile, and goes back to its offsets once a record breaks the pattern or the table changes. An heir first reads what it owes, or else the `PUT` that corrects the path would wait for it for ever.

| Option | Why not |
| --- | --- |
| Stall without reading ahead | A stream with a rare `user_id` would stop for good, whenever its task moved. |
| Stall at the first record | Each quiet stream with an optional field would stall now and then. |
| Reject the records | Which ones would depend on where a task began. |

**Test.** `MisspelledKeyTest`, `RecordKeysTest`, and the streams of `FormatsAgreeTest`.

**Cost.** A right definition stalls too, for as long as no record has the column's key. An unstored column for the near key ends that. Up to nine rows may be stored before the stall,
and a slip that only some records have is not found: those look exactly like sparse records. That part stays open, and `RecordKeysTest` marks it.
