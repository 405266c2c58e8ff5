# When an answer is marked partial

## Problem

An unmarked answer should have every row that a stream read over a second before. The audit found 47 that did not, all at one commit and within 0.2 s of a storm.
A wide run found 28 more: 11 while stores took over new shards, and 17 just after a leader died.

All had an old commit in common. That pointed at two holes in `TaskMirror`, and a unit test for each shows the wrong mark.

| Hole | Why it only showed under faults |
| --- | --- |
| To keep an answer a prefix, a store withholds a task's chunks from the first that fills an origin which its epoch does not know. It went on vouching for the task, since replies kept coming. | The next epoch normally comes in 50 ms. |
| A reply was dated by its arrival, unless it had taken over a second. So rows could be two seconds old. | Replies normally take a millisecond. |

## Options

| Option | Verdict |
| --- | --- |
| Promise two seconds | That changes the test to fit the system. |
| Date a reply by when its poll was sent | Reasoned. A poll is held for up to 300 ms, so an idle task would use up most of the second. |
| The writer says when the reply and each chunk were made, counted from the poll's arrival | Built. Added to the time of sending, that errs only on the safe side, needs no common clock, and removes the special case for slow replies. |

A withheld chunk now ends the image's wholeness a second after it was published. An image whose tasks were idle is whole no longer than the first later one that has their rows.

## What the honest mark then showed

The same wide run had 2,838 partial answers while a ninth store joined, and runs on 32 machines had 1,500 to 3,600 at each move of shards.

A store that changes its share builds a new replica. That followed the writers beforehand, but it loaded its first epoch and sorted its backlog only when it took over, and the store's epochs
waited for it. A join changes every store's share at once, so no copy was whole.

| Option | Verdict |
| --- | --- |
| Change one store at a time | Reasoned. With 45 stores a join would take minutes. |
| Narrow or widen the replica in place | Reasoned. Narrowing is easy. Widening needs either a second copy of each chunk or a wait for every pending origin to close, which never ends while commits are held up, so the rebuild would have to stay as well. |
| The new replica loads, publishes and sorts unseen, and takes over once it keeps up | Built. It is the same code as serving. |

In the simulation, with loads that take up to 2 s, a join marked an answer after 1.8 s before, and none in 10 s now (`SlotMovesTest`).

On real processes the next wide run held `LIVE_IN_1_S`, and a join marked 558 answers where it had marked 2,838. [Near capacity a move still marks many](the-target-on-machines.md#moves).
The end of an outage of storage marked 4,545, which is true to their age, and more than a healthy cluster should have.
