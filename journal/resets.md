# A reset knows what the table has

## The problem

A reset of a healthy stream to `earliest` got 200, and turned 600 rows into 1,200, with no undo. The manual warned of it. A client that repeated a reset after a lost answer did the same.

## Options

| Rule | Verdict |
| --- | --- |
| The router compares the request with `committed`. | The stream commits between that check and the reset. |
| The catalog refuses to go below the position. | It refuses the resets that the manual asks for, after a truncation or an expiry. It also refuses to take back a mistyped offset. |
| The same, unless the partition is stopped | A mistyped offset past the end stops the partition, and `earliest` would then double all its rows. So would `earliest` after a damaged batch. |
| Each partition remembers where its committed records end. Only a certain loss in Kafka lowers that. | Chosen |

The task that stops a partition says from which offset Kafka has lost the records that were read: the point of a truncation, or 0 if they have expired. A record that was never read at a passed offset may also be damage, so it lowers nothing.

## Wrong guesses

- **`readAgain` should lower the mark.** Then a reset back, followed at once by one to the old position, left an idle stream with no guard. The mark stays until the stream commits past it.
- **A stop can lower the mark itself.** A task may still commit what it had read before the stop. That raised the mark again, and the reset that the error asks for was refused. The loss is now kept apart until the reset.

Both were found by reasoning, and `ResetRulesTest` has them.

## The other ways back

Deleting and creating a stream, `startAt`, a reset with no body, and going to another topic and back all keep the offsets, which belong to the table and the topic's id. There is no reset to a time. `latest` could lie before the mark if a deposed leader answers, so it is raised to the mark.
A copy of the records in another topic or cluster has another id, and cannot be recognized.
