# N1290: a repeated long scan could flush the cache

- **Found by:** `SmallCacheTest`, which ran a long scan three times and failed once in CI. Beside other load it failed 3 of 40 runs, always at the third scan. With eight scans, 6 of 10 failed.
- **Cause:** pages that survive one scan are used by the next, and reach the same capped credit as the files in use. Laps then free little, so every page pays, and the oldest use runs out first.
- **A wrong guess:** that remembered pages came back with too much credit. Giving them 16 turns in place of 32 also failed 6 of 10.
- **Fix:** a scan that lacks over eight files, and more than it finds, gives no credit to those that it finds. If all of it would fit, its pages still gain credit by being fetched again soon after they left.
- **Test:** `SmallCacheTest.aLongScanLeavesTheFilesThatAreInUse` now has ten scans. It failed 6 of 8 runs before, and none of 8 after.
- **Cost:** pages that only such scans use leave sooner. The month's benchmark was not run again.
