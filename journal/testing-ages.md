# An independent test of ages, marks and the upgrade from 0.5.0

A model that had not written the code did this, on four cores of a busy machine. Each fault ran once.

## The record

Three brokers fed four streams with about 1,600 uneven events a second. One table had two streams, one of them with transactions of which a fifth were aborted. One was unique and got repeats, and one was nearly quiet.
HTTP appends and an `UPDATE` every 10 s ran beside them. Two routers got plain queries, unions, joins and subqueries, with `live: false`, `refuseMarked` and `maxAgeMillis`.

A checker held about 19,000 answers to the times of Kafka's and Varve's acknowledgements. With the ages divided by four, it rejected half of the answers.

| Stage | Faults | Result |
| --- | --- | --- |
| Upgrade node by node, not finalized | A hung writer of each release, a hung leader, three hung brokers, a killed writer | Nothing lost, doubled or mixed. In a writer's restart, three unmarked answers lacked an event that was 5.03 s old, under 0.5.0's marks. |
| Finalizing | None | No mark |
| Finalized | A killed writer and leader, a broker that is hung, killed or stopped, new partitions, a reset, a hung router, worker, both stores or both writers, no quorum, restarts of routers and writers, a new router while all brokers hang | Every age was true, and every old answer was marked. The median age was 0.9 s. |
| 20 or so elections in 45 s | A writer and a store hang after 15 s | Both lost their sessions after 7 s, and no other node did. |
| `restore --force` under load | | Ages were true for Kafka's events. The appends that it reported as lost were gone. |

A deleted stream's events no longer count, so its table's answers are young and unmarked.

Behind an open transaction, 26 shapes of query were all marked and refused on request. Changing `lateAfter` or a consumer setting kept the age.
A router that starts then marks its answers until the transaction ends, however long `lateAfter` is, as the manual says.

We also made 36 streams that were level with Kafka in odd ways, half of them into unique tables. They ended in markers, aborted, rejected, filtered or expired records, or had been reset, trimmed, grown or made again.
None was marked, and each met `"maxAgeMillis": 0`. The same held when 0.5.0 had made them, after a full stop and finalizing.

It found [N2220 and N2221](bugs/N2220-a-generous-max-age-is-refused.md).

## Are the changed fault tests as strict?

| Test | Verdict |
| --- | --- |
| `AnswerChecks`, `AgeChecks` | Stricter once finalized, since storms are no longer excused. But no seed ran 0.5.0's marks any more, which still serve until then. `OlderMarksTest` now runs 400 unfinalized seeds with the old check and the old share of late storms. |
| `LaggingTest` | As strict. Its waits grew from 3 or 4 s to 5 s, because the mark now comes at the promised age, and an early one fails. The old cases are in `OlderMarksTest` with their old times. Without its new wait, the case of a backlog fails, and rightly: those events are not yet late. |
| `LaggingAnswersTest` | Stricter |
| `TimekeeperTest` | Stricter once finalized: 2 elections instead of 5, and hung nodes too. The three cases of pings went with the pings, and `PulsesTest` spares live nodes. Before finalizing, a killed writer now outlasts endless elections, which 0.5.0's pings ended. The changelog says so. |
| `S3FailureTest` | Stricter. The old case of endless throttling has a short patience, since the usual one is now 30 s by design. |
| `SuspectQueriesTest` | As strict. Only its set-up changed, which now waits for the rows that the lock must hold. |
| The bench | Stricter. It checks ages, and a lagging answer fails a run without faults. |
| The audit | Stricter on ages. A lock's positions are held to the range from its cut to its grant, since those are now two commits. Queries under it must still match them exactly. |
