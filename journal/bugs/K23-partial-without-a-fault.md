# K23: partial answers with no node down

**Found by** the wide audit, and runs on 32 machines.

**Causes.** Stores logged why each image was partial, in runs on 10 full cores.

- `up` ran writers at `nice 5`, so that queries would go first. On a full machine their threads got about a thirtieth of the time that they wanted. Their replies came a second late, and then they lost their sessions.
- An answer was marked at once if its store's word from a writer was a second old, though the other copy or the next reply would have done.

**Fix.** Writers have the priority of other nodes. A store that has been late for under 2 s says so in place of a marked answer, and the query tries the other copy and later
commits for up to a second. It needs only the rows of a second before it began. A writer that refuses connections is not waited for.

**Tests.** `SlowStoresTest.aQueryWaitsForLiveRowsThatAreOnlyLate` and `CrowdingTest`. `ScatterTest`'s cut that falls short is given only after those 2 s, so that test has both cases.

With `--wide --scale 0.1 --episodes 'join|storage-cut all|flood'`, which is too much for 10 cores, one run each:

| Writers | Lost their sessions | Partial in the cold start | In the join | After the outage |
| --- | --- | --- | --- | --- |
| At `nice 5` | At least 4 | 761 | 5,984 | 0 |
| As others | None | 111 | 317 | 0 |

The second run had 5,785 stale answers against 218, since its starved replicas kept holding elections. Writers taking more of the cores may have added to that.

**Cost.** When a writer is paused or cut off, the queries of about 2 s each wait a second for their mark. [Demoting writers](../waiting-for-a-core.md#priorities-measured) had not helped queries' median.

**Still open.** Rows that are over 2 s late are marked. A store takes new shards over after 5 s whether or not it has caught up, which three did in the first run.

**Tried again, and undone.** Since [cuts are in the log](../cut-in-the-log.md), no query waits, and rows are marked once they are a second late. We let a query with a short answer wait one more second, while the leader still heard the writer.
Three cases of `SlowStoresTest` failed, which require a mark after 1.2 s and no wait if a writer is cut off from the stores. Rows that were 2.5 s late were still marked. A router cannot tell that cut from a starved writer,
and the API gives a writer one second. So the marks are true, and only the causes of lateness can go, such as [the first rows' handshakes](N1561-first-rows-wait-for-handshakes.md).

**The wide audit still fails beside other work.** Each row is one run of seed 1. All but the first played only `storage-cut all`.

| Build | Scale | Shared cores | Partial in the cold start | Failed in it |
| --- | --- | --- | --- | --- |
| `2b6947e8` | 1 | 32 | 308 | 0 |
| `c6b7689d` | 0.5 | 16, half of them full | 2,273 | 1,300 |
| `770fb57a` | 1 | 28 | 4,264 | 1,666 |
| `2b6947e8`, as its control | 1 | 28 | 5,376 | 1,761 |

At `770fb57a` we logged why. From 3 s into the load, the leader missed writers' heartbeats for 1.5 s, and two lost their sessions. Later, writers' threads still waited for a core twice as long as they ran.
