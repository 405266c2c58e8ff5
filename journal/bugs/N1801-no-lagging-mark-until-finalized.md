# N1801: no backlog was marked until an upgrade was finalized

**Found by** a tester, which was a model. All nodes were new, and unmarked answers lacked events of 17 s before.

**Cause.** The catalog may keep a task's lag only under version 5 of the rules, since an old replica must reach the same state.

| Option | Outcome |
| --- | --- |
| Mark every answer until then | An upgrade promises unmarked answers, and may stay open for days. |
| Report the lag as the task's error | The old rules read that: flushes would wait less, and the stream would count as stalled. |
| Routers ask writers | Kept. It stores nothing, and only writers of the new release are asked. |

**Test.** `LaggingTest.aRouterThatAsksWritersNeedsNoReport`.

**Cost.** A new call, which each router makes to each writer twice a second until the upgrade is finalized.

**Still open,** as part of N1560. Until then no task starts out lagging, so each has 2.5 s without the mark.
