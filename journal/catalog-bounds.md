# Duplicates that were not, and a catalog without bounds

**A used batch number.** The catalog kept the hashes of a producer's first and latest batch, and took any
number between them for a late copy. A producer that had restarted from a checkpoint got 200 for new rows,
which were dropped. It now keeps a hundred more, and refuses what it cannot compare. Keeping all would grow
without end. A running hash cannot check one batch by itself. Parts of a replace had the same fault, and now
carry a hash too, at the price that a repeated part is parsed again.

**Bytes.** Every bound was a count. 120 jobs with 50,000 parameters each killed replicas with 1 GiB heaps.
Dropping the parameters when a job finishes would have fixed that, but they would still have gone through the
log, and through the feed to every node at each report of progress. So the router uploads them, and the catalog
counts the object as it counts a segment.

A reading of the whole state found four more things whose size users choose: definitions of tables and streams,
refusals that quote a name and are remembered for retries, producers (bounded only for each table), and the
positions kept for 256 locks. Those share their producers in memory, but a snapshot writes each copy. Each now
has a budget. The sizes are estimates from lengths, in `Sizes`, and not encoded bytes, which would have made the
rules depend on a library's format.

**Checked on an upgrade.** A cluster of 0.1.0 with three replicas, snapshots and a queued `REPLACE` was ended
with `kill -9` and started on this code. The rows were whole, the job ran once and could be undone, and the
replicas' digests agreed.
