# N3022 to N3025: sound SQL that was refused or slow

None of these gave a wrong answer.

| Id | How it showed | Fix |
| --- | --- | --- |
| N3022 | `ASOF JOIN` refused a decimal beside one of another scale, or beside a `BIGINT`. | Both sides become longs of the finer scale. A value that no long then holds fails the query. Rounding one side would need no such limit, but a fitted value is null where it overflows, and would silently match nothing. |
| N3023 | After 15 s, a Postgres transaction got 40001 for any change of a table's record: a merge, a rollup, a task or a tombstone. | `SameRows` compares what answers depend on. The catalog's model checks it against the real rows after every step. |
| N3024 | A write refused -1 as the fallback of a watermark. | It stands for an open start, as 0 does, unless it is spelled like a date, as in `11-12`. |
| N3025 | `key IS NULL` read no kept rows, and asked every store. | The filter names the slot of null. |

**N3023 needs the old table,** where a weak reference had sufficed to tell that it was another. A strong one would let idle connections pin a timeline each. A fingerprint would walk every entry of every table at each lapse.
So the reference is soft, and a transaction that has lost it is refused. So is one whose table has had a compaction, which makes a new version, or has committed rows that were live.

**Two refusals stay.**

- A small number beside a union that has epoch times in one branch and other numbers in another. The other branch may hold times too, and a wrong guess deletes every row. A filter inside the branch passes.
- A watermark such as `COALESCE(MAX(...), 0) - 3600000` fails its job while its table is empty. By then it is only the number -3600000, which could as well be a mistake that matches every row. `COALESCE(MAX(...) - 3600000, 0)` passes.

**The marked test** of what is left is `SlipsInSubqueriesTest.aNumberThatIsNoDatePasses`.
