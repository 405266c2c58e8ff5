# Taking back a unique table's unsealed appends

## The problem

In 0.4.0, discarding an append whose file was lost rewound its offsets and its producer's number, and nothing else. Three bugs followed:
[L33](bugs/L33-replayed-records-are-lost-with-their-file.md), [W51](bugs/W51-unsealed-rows-hide-a-reset.md) and [N1006](bugs/N1006-bad-records-are-rejected-twice.md).
Listing everything that such a commit changes gave [four more](bugs/N1380-a-discard-undoes-too-little.md). [The protocol](../docs/protocol.md#taking-an-append-back) now has that list and one rule.

## Options

No option was timed. They differ in what can go wrong.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Newly rejected records | They enter their book at once, hidden, and are dropped with the append. | Holding their file in the inbox needs a second set of rules for backups, drops and erasures, and appends without rows. |
| Replayed records | They leave their book at the seal. | Putting them back fails once the file of the rest has been merged or discarded. Two commands, rows first, need no new rule, but a writer that dies between them leaves records that are both rows and listed. |
| A reset | The unsealed rows stay, but their loss no longer moves that partition. Users get the lower of their first offset and the reset's. | If their offsets are simply forgotten, a lock gets the new offset after a reset forwards, and rows from before it are sealed later and carried. Taking them back lost data, as told below. |
| Commits without rows | They join the latest append of any of the table's streams. | A record for each grows without bound while seals stand still. One sequence for each topic goes wrong when a stream's name moves to another topic, since offsets belong to topics and rejected records to names. |

The price is that a lost file makes the table's other streams read their last second again.

## The simulation

It had never lost a file or reset a stream. Seeds from 7 × 2^48 now do both, and replay records, beside the usual locks, corrections and faults.
`BrokenWorkerRulesTest` takes each of the three parts of the rule out, and a seed fails for each.

## Wrong turns

- At first a reset took the unsealed appends back, since that is exact and they were never acknowledged. An independent tester, which was a model, lost 200 of 230 rows that way: no store ran, Kafka's retention passed the rows,
  and the stream's error asked for a reset. The inbox had their only copy. We had thought of this, and judged it too rare. The simulation's Kafka forgets nothing, so it could not object.
- The first version of the replay checked its inputs with the method that also lets go of their files. The records stayed listed, and their objects were deleted a minute later.
  A test that compares the needed files with storage caught it. The simulation had not, and now checks those files too.
- The simulation's ledger first took an erasure's discarded records for lost ones. An erasure also counts unsealed records, which may be read again, so the check allows a range.
