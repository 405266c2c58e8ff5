# N1484: a result's limit followed the collector

**Found by** `LimitsTest.results`, which got "55 MiB" in place of "56 MiB" on four cores.

**Cause.** It was no race. On up to four cores a router uses the Serial collector, and `Runtime.maxMemory` then leaves out one survivor space, which is 6.4 of the 448 MiB.

**Fix.** The limit is an eighth of `-Xmx`, as the manual says. The test is unchanged. Budgets still follow the heap that can be used.
