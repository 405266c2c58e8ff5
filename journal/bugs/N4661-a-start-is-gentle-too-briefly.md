# N4661: a zone's start starves the other zones again

**Found by** the audit's `zone-kill` and `zone-roll`, on one machine. It changed no answer.

**How it showed.** While a zone came back, the others' queries took up to 650 ms. A roll raised the p99 from 6 to 175 ms.

**Cause.** [N930](N930-restarts-starve-the-cluster.md) gave a starting node a low weight from when its launcher had read the cluster's file until the node listened. Warm-ups have since moved to after that,
and no test noticed. The launchers' own start had never been covered.

**Fix.** The script lowers the weight before any JVM starts, and keeps to a quarter of the cores. The node undoes both once it is ready. [The journal](../gentle-starts.md) has the options and figures.

**Test.** `GentleStartTest`.

**Cost.** On a machine with several zones, a restarted zone is ready later.
