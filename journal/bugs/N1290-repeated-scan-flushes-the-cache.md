# N1290: a repeated long scan can flush the cache (open)

- **Found by:** `SmallCacheTest`, which ran a long scan three times and failed once in CI. Beside other load it failed 3 of 40 runs, always at the third scan. With eight scans, 6 of 10 failed.
- **Likely cause:** pages that survive one scan are used by the next, and reach the same capped credit as the files in use. Laps then free little, so every page pays, and the oldest use runs out first.
- **A wrong guess:** that remembered pages came back with too much credit. Giving them 16 turns in place of 32 also failed 6 of 10.
