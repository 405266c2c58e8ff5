# N4216: a dimension table's erased key comes back from an old file (open)

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it shows.** A key's row changes from `trial` to `paid`, and is erased. The first file is loaded again, and the person is back.

**Cause.** A later row replaces an earlier one without a trace, so only the last gets a digest. An append has no age, so an earlier row looks like a customer who signs up again, which must be stored (N2901).

| Option | Why it was not built |
| --- | --- |
| Refuse each append and load of an erased key | The key's digest exists. But once the customer has signed up again, every nightly file would fail until all tombstones are deleted. |
| The same, with a way to say that a key is new | It would work, but needs a new request that takes one key's digest out. |
| Keep a digest of every row that is replaced | It grows with each update, for all keys. |

**Test.** `DimensionSealTest.anOldFileDoesNotBringAnErasedKeyBack`, marked as a known bug.
