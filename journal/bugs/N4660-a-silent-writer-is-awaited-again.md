# N4660: a writer that has long been silent is waited for again

**Found by** the audit's `zone-cut`, with a trace of each slow query, epoch and load. It changed no answer.

**How it showed.** A few queries with `minCommit` took over a second on the routers that were not cut off. Those routers' snapshots stood still for up to 1.7 s.

**Cause.** Three waits were each counted from when they began, and not from when the writer had last been heard.

- A lost leader's last cuts arrive after the election. A writer at the edge of a partition also gets through to the leader now and then. Either way a cut names a chunk that no store can get, and each store waited 700 ms for it.
- The router then waited for the rest of a second for a whole image, which could not come.
- Each batch that was pushed to such a writer held up its epoch for 700 ms, before the store read it from object storage.

**Fix.** A store waits only 100 ms for a task that has left its poll unanswered for a second, and its status says that it misses a writer. A router does not wait for shards whose every copy says so.
A writer that has been silent is pinged in place of being asked for pushed rows. A silence of under a second is waited out as before, and marks nothing.

**Test.** `SilentWritersTest`.

**Cost.** A store's status has one more byte from protocol 7. After a silence of over a second, answers are marked up to a second sooner, and so a writer that returns within that second now leaves a mark.
