# W45: a long list of keys misses most rows of a rollup with its own key

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** On four stores, `COUNT(*) ... WHERE advertiser IN (500 ids)` gave 12,612 rows of 50,162, unmarked. So did a subquery or a join on the key.
It took a stored rollup with its own key, which stores also choose by themselves, and a list that hit all 64 slots.

**Cause.** Two places decided which rows a request owes. `RollupRead` gave each file of such a layer to one request, and turned the filter on slots off by
pretending that the file had only that request's slots. But `InputReader` had already cut the query's own list down to those slots, for every file. So nobody read the other keys.
`RollupCover` was thought to prevent this, since it allows the layer only for `Slots.ALL`. That value means "every slot is asked", and was taken for "there is no filter".

**Fix.** The query's filters are never changed. The cut list is a second filter, which stands in for the one on slots. A file says outright that it has one reader
(`RollupSet.hasOneReader`), and only `InputReader.owed` chooses between the filters. Nothing takes `Slots.ALL` for the lack of a filter any more: the reader asks whether it has one.

The two meanings are also two values now. `CompiledSelect.keyFilter` gives `KeyFilter.None` or `Some(slots)`, and a mask only says where to read. `RollupCover` and `AskedSlots` ask it the same question,
`skipsSlots`. Requests still carry a mask, and every choice is as before, so nodes of protocol 4 agree (`ReadsLittleTest.aFilterWithKeysInEverySlotIsStillAFilter`).

**Rejected.** Keeping every query with a filter on the key away from these layers. All nodes must choose the same layers, so during an upgrade an old and a new store
would have disagreed, also on ranges of keys, which were right before.

**Test.** `StoredRollupsTest.aListOfKeysInEverySlotFindsAllItsRowsInALayerWithItsOwnKey`, with numbers and with strings. Earlier tests had lists of at most five keys.

**Cost.** A store judges by the whole list whether a file may have its keys, so it may open a file that holds only other stores' listed keys. A store of 0.4.0 answers wrongly until it is upgraded.
