# N762: the waves of many scans pin more than the cache holds

**Found by** restoring a test of waves that had moved from a small cache to one without a limit.

**How it shows.** A cache has room for 64 files, of which waves may pin eight. With 3 long scans it holds 9, with 20 it holds 29, and with 100 it holds 109.
These are whole files on the heap, with no gate before the cache. How far a real store's disk overshoots has not been measured.

**Cause.** A wave used to wait for room. Then the nth open wave took 1/(n + 1) of the shared bytes without waiting, and its first file whatever the size. That sum had no bound.

**Fix.** `WaveRoom` counts what all open waves have brought. A wave's first file waits for room, in turns shared as requests are, and its other files are left for a later wave.
A wave may wait while it holds room, so if all wait, one goes past the limit.

**Test.** `WavesTest.theWavesOfManyScansTogetherPinNoMore`.
