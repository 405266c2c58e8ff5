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

## Another table's flood

**Cause.** Blame goes to the windows that have legs beyond their places. A flood that is braked has none, but still crowds the router. So the neighbours that it delayed were blamed next.

**Fix.** Crowding alone does not brake a table while the store's windows turn away over four times as many legs as that table offers. Its own refusals and long waits still do.

**Test.** `FlowWindowsTest.norIsAnotherTableBrakedForTheDelayThatSuchAFloodCauses`. One more run of `neighbours` refused no other query beside that flood, of which 283,463 were refused.
The machine was quieter in that run, and the flood on one key stayed within its capacity.

**Cost.** Those neighbours wait instead. Their p99 was 3.9 s.

**Still open.** With this fix, `overload` served 31,664 a second at twice the capacity, with a p99 of 473 ms. At ten times it served 16,156, with a p99 of 5.3 s, and none timed out.
A run without it, beside two builds, served 7,913 and 5,230, and 182,463 timed out while the generator was 10 s late. The two runs do not show what the fix itself changed.
