# N2660: a store with a small cache stops fetching

- **Found by** nine clients on stores with 12 MB of cache. See [the tests](../testing-old-data.md).
- **Shows as** queries that wait for half of their timeout on an idle store, and are then refused or answered late.
- **Cause:** a scan that had run for 100 ms turned cold in the middle of a wave, and waited for a place while it held the wave's room. The scans with the places waited for that room.
- **Fix:** a scan waits for no place until its wave has ended.
- **Test:** `FetchingScansTest.scansThatTurnColdInAWaveDoNotWaitForThoseThatNeedItsRoom`.
