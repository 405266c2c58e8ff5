# N1400 and N1401: wide results outgrow their charge

**Found by** `RegistrySweepTest`, during the fix of [C26](C26-one-query-kills-every-store.md). Neither was tried on a cluster.

**How they showed.** 800 computed text columns over 20,000 rows filled a heap of 192 MiB, under a limit of 16 MiB.

**Cause.** Each column's `KeptStrings` had an uncounted table as long as the scan's whole pool of strings (N1400). The columns themselves were measured only
after some thousands of rows (N1401).

**Fix.** The table asks the scan's `Meter` for room, and each column reports its growth to it.

**Test.** The cases of `ARRAY[s, '#']` and `BTRIM(s)` in `ManyCallsTest.whatOnceFilledTheHeap`.
