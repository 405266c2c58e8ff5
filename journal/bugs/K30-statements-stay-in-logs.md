# K30: written-out values stayed in `sys.queries` and in replicas' logs

- **Found by** the developers, who had listed it as a caveat.
- **Showed as** an erased value in routers' query logs and on replicas' disks.
- **Cause:** nothing cleared either, but for the passing of enough other entries.
- **Fix:** routers forget queries' texts, as for [E7](E7-query-errors-outlive-erasure.md). A replica that applies an erasure closes its
  log's file, writes a snapshot, and deletes the earlier files, snapshots and `set-aside/`. Ratis has no call that closes a file, so `Scrub`
  sets one of its private fields. An election or 8 MiB of filler would close one too, but would hold up commits. Keeping values out of the
  log was ruled out: errors and segments' sums have them too.
- **Tests:** `ErasureTest`, with three replicas, one of which is killed meanwhile.
- **Cost:** one snapshot on each replica for each erasure. A replica that is more than 16 entries behind is sent a snapshot. The erasure
  does not wait to hear that replicas have done it, but lasts a minute longer than they need.
