# N4755: an edit of a unique table just after a restore misses rows that are read again

**Found by** a model that tried to break the fix of N4291 on real processes.

**How it showed.** A promoted standby lacked 100 of a unique table's 300 events. A `DELETE` of the last 50 succeeded at once, and the stream then brought all 100 in. A plain table's waited, and left 250.

**Cause.** N4297's fix has a restored stream owe its rows. A unique table has no live rows, and so never owes any.

**Fixed in part.** An edit that is submitted while a stream is held waits until that has gone on and caught up. So does a queued job that awaits streams, such as an erasure, which its worker would otherwise have failed.

**Still open** between a restore or a stream's reset and its catching up, since the catalog does not record that a unique table's stream is reading again.

**Test.** `ShownBeforeARestoreTest.anEditOfAUniqueTableWaitsForAHeldStream`, and the marked `soDoesOneForAStreamThatIsReadingAgain`.
