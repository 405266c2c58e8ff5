# What became of the testers' leads on unique tables and the operator's tools

Independent testers, which were models, left these leads on release 0.4.0.

| Lead | Result |
| --- | --- |
| A producer's older batch gets 409 after a lost file. | Real, and fixed as [N1380](N1380-a-discard-undoes-too-little.md). |
| Ten corrections can fail a load. | Real, and fixed as [N1381](N1381-corrections-use-up-a-loads-attempts.md). |
| Deletes, replaces, loads and retention also starve seals. | They shared the rule that [C28](C28-corrections-starve-seals.md) replaced. `InboxRulesTest` has a replace, a load and a retention step beside a seal. |
| A job's `positions` and the waits for streams ignore a reset. | They use the code that [W51](W51-unsealed-rows-hide-a-reset.md) fixed. `InboxRulesTest.aResetOutranksUnsealedRows` checks the positions that both go by. |
| Going back rewrites a finished export. | [L34](L34-a-copy-overwrites-an-export.md)'s fix covers it. On processes, the job failed and no file changed. |
| `load` and `backfill` go wrong after going back. | Not real. Six reruns were exact, on plain and unique tables. One file had grown, and one had been loaded before the backup. |
| Going back runs a cancelled job. | Real, and fixed as [L51](L51-going-back-reruns-a-cancelled-job.md). |
| A store's leftover file that is claimed and never opened outlives an erasure. | Not seen on a store that restarted just before one, and `CacheSpace.unload` deletes such a file. Unclaimed ones stayed too long, which is [E24](E24-a-restarted-store-keeps-erased-files.md). |
| Sketches and files with their own key keep an erased value's hash. | Not real. With the value in every segment, no data object from before the erasure was left, and sketches counted one user fewer. |
| Undoing a unique table's retention takes over six minutes. | Not reproduced. One step of 200 buckets took 1.1 s, and 30 steps in turn took 7.9 s. That table had buckets of a second and a retention of 30 s, so its tester had one job to wait for with each second of its run. |
| A late mark misleads a candidate. | Real, and fixed as [N1500](N1500-candidate-behind-a-late-mark.md). |
| A restored cluster changes Kafka. | Not real. A copy read beside its original. Kafka then had no group, and neither created the topic again after its deletion. |
| Unsealed rows are lost in an upgrade. | Not real. A stream's, a batch's and a replay's rows outlasted one from 0.4.0, node by node, after Kafka had expired them. They were exact whether they were sealed before or after finalizing. |
