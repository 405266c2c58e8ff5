# Cuts that name transactions

## The problem

A backfill must replace what was committed in Kafka at its request, and keep a transaction that commits later. Where transactions overlap, no offset parts the two, and [the first fix](kafkas-elections-and-transactions.md) refused such requests.
Beside four producers like Flink's, that was 13 locks of 13. The cut also had one second for everything, and fetched its partitions one at a time.

## Which records are late

| Option | Verdict |
| --- | --- |
| Cut at the first open transaction. | The committed records behind it would count twice. |
| Name transactions by their producer ids. | It is small, but a consumer cannot see those ids, so nobody could end files at `positions`. |
| **Name ranges of offsets.** | Chosen. Four producers on 8 partitions left 8 ranges if they were 30 ms apart, and 531 if they were 900 ms apart. |

A commit had one side, so each range would take two commits. Now a task writes such a stretch as a backlog, with a file for each side, in one commit.
A unique table's append still has one side. With 462 ranges its locks took 4.3 to 5.1 s, against 2.8 to 3.1 s for a plain table with 531. Most of both is the wait for the transactions to end.

## The time that it takes

Raising the second would have let backfills replace later events. Instead the cut takes Kafka's offsets first, which fixes its moment, and tells the catalog how old they are. What follows may take 4 s, as long as no task reads on meanwhile.

The first draft paused the tasks at every arrival. The simulation showed that a first try which came to nothing then kept live rows away for seconds. So the router asks for the pause, and only once its question is 250 ms old.

All numbers are from one broker and one node of each role, on six cores that others were using too.

| Beside | Locks granted | Seconds each | Rows missing or doubled |
| --- | --- | --- | --- |
| 4 transactional producers, 8 partitions | 9 of 9 | 1.9 to 3.9 | 0 |
| The same, 480 partitions | 4 of 4 | 2.4 to 2.8 | 0 |
| One plain producer, 480 partitions | 4 of 4 | 0.3 to 0.5 | 0 |
| One open transaction of 1 GB | 1 of 1 | Not timed | 0 |

Through a proxy that delayed a broker of 48 partitions, all 12 locks were granted at round trips of 0 to 120 ms. The first event that they kept was sent 0.3 to 0.7 s after the request. At 150 and 200 ms, all 6 got 409.
[N4720](bugs/N4720-cut-that-takes-too-long.md) has the limits that are left.
