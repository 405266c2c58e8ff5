# N2661: long scans shut brief ones out of the cache's room

- **Found by** a test for [N2660](N2660-waves-deadlock.md), in which brief scans waited until the long ones had nearly ended.
- **Cause:** a fair queue divides each charge among its branches, and 1 divided by 2 is 0. So its level stood still, and a share that left and came back began ahead each time.
- **Fix:** the room of waves and the queue of requests charge `FairQueue.TURN` for a turn.
- **Test:** `WaveRoomTest.aScanThatKeepsComingBackDoesNotShutOthersOut`.
