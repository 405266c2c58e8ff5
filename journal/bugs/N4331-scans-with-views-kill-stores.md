# N4331: a few queries on a snapshot killed the stores

**Found by** an independent tester (a model), on 0.6.0. 32 `COUNT(*)` queries at once on a snapshot of 100,000 segments filled both stores' heaps of 1 GiB.

**Cause.** Such a scan carries its table's segments as a view. A router let 256 be at a store, the store decoded each on its I/O thread before admission, and 16 at a time built an image each. All those bounds counted requests.
A view has 93 bytes an entry and 20 a bucket when encoded, and three to four times that once decoded.

**Fix.** The bytes on the wire are the same.

- A router works out a view's size without making it, and makes it only in its turn (`ViewTurns`). So the queue is where it costs nothing.
- A store keeps the view encoded until its image has room in `query.running`. Equal views share one image (`AdHocImages`).

**Options that were only reasoned about.** Waiting on the store alone would keep 11 MB for each waiting scan. A budget of its own does not fit a store's ledger at 1 GiB. Naming the snapshot instead of sending it would save most of the work, but needs a new call, and does nothing for lost shards.

**Cost.** Large scans of different views take turns, and one that has waited for half of its time gets 429. So does one that finds a quarter of a store's pool taken by waiting views, as from many routers.
A view whose image needs over twice the pool gets 413, and is not divided. The files that such a scan opens are [not charged](N4333-jobs-together-fill-a-store.md).

The tester's 96 queries now kill no store. On 8 cores of an overloaded machine, 58 were answered in one run and 23 in another, and the others got 429 after waiting 22 s. Where their time goes was not profiled.

**Tests.** `ViewTurnsTest` and `AdHocImagesTest`.
