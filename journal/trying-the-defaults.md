# Trying the safe defaults

A model that had not written them tested the defaults, on local clusters with a Kafka broker, a lake in a directory, and tokens. It did not try S3, or an upgrade node by node.

| Promise | What was tried | Result |
| --- | --- | --- |
| Resets | Back by one offset, several partitions, too far and back, expiry of a part, a stream under another name, an undone drop, live rows, a restore | Held. After `readAgain` to an expired offset, `earliest` needs no second `readAgain`. |
| Taken files | Four requests at once, other spellings of a path, moves, dry runs, failed jobs, Hive folders, changes within a millisecond, undos, locks, a restore | Held. A file that only a backfill of an interval has read is known by its path alone, so a copy of it is appended again, as the manual says. |
| `PUT` | Each field of a full table and of a full stream, left out in turn | Held. A shorter list of projections counts as stated. |
| Rejected records | The first record, a replay that fails again, a deleted stream, the bound | Reported after 0.6 s. With a bound of 1 MiB the stream stalled at 2.5 MB, since it commits what it has read. |
| Erasure | Pushes, resets, replays, loads, lake appends and backfills of a plain and a unique table, after each change of columns and after a restore | Held once [N2240](tombstones.md#when-columns-change-n2240) was fixed. |
| Exports | Eight ways out of a granted prefix, and a queued export that loses its token or its directory | Held |
| A plain copy | A replica, a router, a store, `verify` and `restore`, with their connections sampled | None went to the original. |

## Review of the changed tests

- **`RestoreModelTest` had become less strict (N2241).** It used to demand that stored catalogs forget an erased segment within 20 minutes, even beside a snapshot. The change dropped the snapshot first.
  With the demand put back, seed 3 failed: the leader put off all its clearing until the snapshot had gone, which may take years. Meanwhile the stored log, orphans and stores' leftovers were not cleared.
  The leader now clears everything else at once, and again after the snapshot. The test also no longer restored a cluster whose snapshot held an erased segment, so a new case does. Seeds, steps and limits are unchanged.
- **`HistoryTest` had become less strict.** Its check that a backup holds an erasure up could no longer fail, since the snapshot held it up too. The same fix lets the old assertions stand beside the new ones.
- **`ReaderExportsTest` is as strict.** One case went with its rule, that a router which starts after the request ends the export. Its successor checks both sides of the new rule, and the other cases keep their assertions.
