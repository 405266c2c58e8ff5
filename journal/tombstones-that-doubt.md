# Tombstones that doubt

## The problem

A tombstone can err in two ways: it drops a new row, or it lets an erased one back. Each earlier fix traded one for the other.
[N2162](bugs/N2162-updated-row-is-resent.md) left corrected columns out of the digest, and so dropped strangers' events ([N4200](bugs/N4200-tombstone-drops-a-new-event.md)).

## The model

`RandomErasuresTest` was written first. It knows which events are erased and which are new, and mixes erasures with updates, deletes, undos, and added, dropped, renamed and reread columns.
Its new events differ from an erased one in a single field. It counts both errors, and also each refusal of an event that lacks an erased one's time or key.

| Rule, for 300 seeds of 40 steps | Seeds that fail | New events dropped | Erased events stored | Unrelated events refused |
| --- | --- | --- | --- | --- |
| 0.6.0's | 264 | 754 | 136 | 0 |
| This one | 0 | 0 | 0 | 0 |

The first row was run before the model had ordinary deletes. The command was `./mvnw -pl core test -Dtest=RandomErasuresTest -Derasures.seeds=300`.

No rule with two verdicts can pass. Once `cents` was corrected, the erased event and a new order may be the same bytes. So there are three:

1. A row that equals the erased one in all that the table keeps is dropped.
2. A row that equals it in all that is *known* of its event is refused. A Kafka record that was read before the erasure is no new event, and is dropped.
3. Any other row is stored.

## Options

These were judged by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse by the digest of the time and the columns that the statement read, wherever a column is restated | It needs no third digest. But after one `UPDATE` and an erasure by country, every late event of that country and time would fail its batch. |
| Keep one digest, and take restated columns out of it by its spare sums when a row is checked | Each restated column would take a sum for every row, so 30 columns take 31. |
| Go on dropping a row that differs only in a column that was added later | A backfill that fills the new column would go on working. But a second order that differs only in a new `order_id` would be lost with a 200. |
| Refuse each change of a `path` or an `expr` while there are tombstones | Safe, but one privacy request would freeze the definition. |
| Mark restated columns by bucket | It would refuse fewer rows. But the marks are part of the definition, which would then change with most updates. Not built. |
| **A full digest, one more without the restated columns, and spare sums for later changes** | Chosen. It needs no new kind of tombstone, so old writers read them all. |

Added columns need no digest of their own. The erased row had null there, so the reader drops a row that fits and has null too, and refuses one that has a value.
The digests of 0.6.0 do not say why they lack a column. Where a lacked column is restated, whatever fits them is refused.

## Wrong steps

- The first draft left a shortened digest alone when a later change hit a column that the statement had read. An event under both changes then fitted nothing. Now each such digest follows every change.
- A digest without a column that the statement read may fit a row that it spared. So it refuses, and never drops an older record.

## What it costs

A backfill from the original files fails on an erased row if it fills an added column, or if it undoes a correction that is older than `undoFor`. The user must leave that row out.
An hour that was erased as a whole cannot be refilled with rows that differ only in restated columns, until the tombstones are deleted.
