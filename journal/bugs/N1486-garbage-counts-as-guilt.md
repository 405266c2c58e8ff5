# N1486: garbage counted as evidence against a query or a job

**Found by** an independent tester, which was a model, in the first fix of [N1480](N1480-deadly-work-goes-to-every-node.md). It was never released.

**How it showed.** Two plain kills under a long `SUM` of text functions gave 413. An admin's `UPDATE` failed for good beside a tenant's export that had filled the worker's heap.

**Cause.** Work was judged by what it had allocated.

**Fix.** [The heap's growth decides](../suspects.md#how-it-works) whether routers are warned, and which suspect is blamed.

**A first attempt failed.** It measured from the moment that a scan became suspect, when the heap was often half full already, and its warning had to open a connection.
In two of six tries all four stores died. With the sample before as the base, and the connection opened ahead, two stores died in five tries and three in the sixth.

**Test.** `HeapGrowthTest`.
