# W29: the console is green when it should not be

**Found by** an independent tester, which was a model.

**How it showed.** A stopped node's tile vanished. A lost file left no trace in the status, while queries failed. Streams stayed `running` without quorum or
storage, and nodes stayed `up` after the router had gone.

**Cause.** The catalog forgot a node that had drained. A store only logged a file that it could not load. A stream's state is in the timeline, which cannot
change when nothing commits.

**Fix.** From rules V3 the catalog keeps stopped nodes, and the status lists them apart from `nodes`, so that they raise no alert. A store reports the files
that it finds missing or damaged, and tries four of them again each second. The console says `was running` and `last seen up` when it cannot know.

**Left.** A lost file shows only once a store tries to fetch it. `varve verify` finds the others.

**Tests.** In `ConsoleTest`: the stopped node, the silent router, the storage that is gone, the lost file, and the lost quorum.

**Cost.** A node that is retired for good is shown as stopped until `DELETE /v1/nodes/{name}`.
