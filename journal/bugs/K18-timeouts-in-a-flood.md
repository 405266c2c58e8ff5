# K18: queries timed out in a flood

**Found by** the bench and the wide audit.

**Causes.** A store refuses a scan that has waited half its time. The router then sent it to the other copy, with too little time left. And the store can do that only for a scan
that it has read and not begun: others lay in its sockets, or crept along beside too many more.

**Fix.** A refusal after half the time is final. A call that is unanswered at three quarters is cancelled and refused, if others of its key, or of an overloaded shape, table or store, have been refused since it began.
A query that is slow by itself still gets its whole time, and then 504.

**Tests.** Two in `SlowStoresTest`. Four cold stores on 3 cores got 500 full scans of 8 million rows a second for 8 s, twice, beside 110 lighter queries:

| | Timeouts | Other keys' queries that failed, of 4,800 |
| --- | --- | --- |
| With the first rule only, on shared cores | 44 | 2 |
| With both | 0 | 0 |

**Cost.** In an overload, a query that would have ended in its last quarter is refused.

**Still open.** Hardly any query of such a flood is answered, since they share the cores until all are refused. A flood that fills the routers' own cores still gets other keys refused.

## After N1581

[N1581](N1581-a-slow-round-taken-for-a-queue.md) removed one cause, and was not enough. This is one run of `--variant neighbours --query-capacity 20000 --surge 8` on 28 cores, with about 10,300 other queries in each surge.

| Flood | Others refused | Their p99 |
| --- | --- | --- |
| One key | 16 | 477 ms |
| Another table, with events | 4,089 | 4,766 ms |
| Heavy queries | 0 | 31 ms |
