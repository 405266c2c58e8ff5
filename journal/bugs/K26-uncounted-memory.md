# K26: memory that no budget counted

**Found by** reading, in earlier rounds.

**Causes and fixes.**

- A scan that waits keeps its image, and so tail blocks that have long left the tail. Once a second, a store adds up the distinct blocks of
  its unfinished scans. Past twice the tails' capacity, the oldest scans lose their images and get 429.
- A tail block's size includes its tags' names and each row's tag.
- A router went on charging a query for the replies of an attempt that it had given up. It lets go of them, and of later ones.

**Test.** `ImageLeasesTest` tests the bound by itself. None of the three was shown to kill a node, and the last two have no test of their own.

**Cost.** A scan that does not end at once takes a lock twice. Tails are full a little sooner.

**A run of 30 minutes** on the least heaps had 11,749 appends, 331 replaces and 28,027 queries, none of which failed. The live heaps of the
router, stores, worker and writer stayed level, between 17 and 43 MiB. Two things did not level off. The replica's live heap rose by 1 MiB a
minute, to 49 MiB, and each store's resident size by 15 MiB a minute, to 1.2 GiB. The table grew throughout, so undo history, pages and small
segments may explain both, but that was not shown.

**Two more runs** kept the table's size level, with `undoFor` of a minute and old hours deleted, on a busy machine. No request failed. Stores' resident size levelled at 0.8 to
0.9 GiB, so their growth had been the table's. In 70 minutes with 24,941 appends, the replica's live heap rose and fell between 43 and 61 MiB from minute 26 on. Class histograms put its
growth in the Raft log's entries, which a snapshot cuts back, and in remembered requests and jobs, which have bounds. In 30 minutes with 299,528 appends it was 59 to 73 MiB in minutes 10 to 20, and
72 to 85 in the last ten. So it is not yet shown to level off.

**There is no leak.** A run of 68 minutes had 467,236 appends, none of which failed, and a class histogram each minute. From minute 14 to 41, only the remembered requests kept growing.
They are kept in two generations of 65,536, so they grow for twice as long as their bound suggests. They reached 129,769 in minute 48, and fell to 66,974 in the next, as predicted.
The live heap peaked then at 80 MiB, and stayed between 50 and 78 MiB afterwards, as snapshots cut the log back.
