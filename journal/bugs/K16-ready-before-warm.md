# K16: nodes said ready with 1% of their warm-up done

**Found by** both audits, whose first 20 s had thousands of refusals, timeouts and marks.

**Cause.** A store or router needs 130 to 150 CPU seconds for its 20,000 made-up queries, about half of that in its compilers, and stopped after 10 s whatever it had done.
Five that shared 32 cores got through about 230 in one run, and mostly 1,200 in another. Under load the compilers then competed with a hundred runnable threads, and three stores' got 0.7 cores together.
So the cluster stayed cold because it was overloaded, and overloaded because it was cold.

**Wrong guesses.** The suspect was [the admission rule](../cold-starts.md#settling-takes-longer-than-it-did), which only decides how such a cluster fails. We also expected that the time went to compiling the other
roles. Calcite, Ratis and Kafka together had under 3 s of about 70.

**Fix.** When `up` starts more than eight writers, stores and routers, it gives them 90 s, and each stops as soon as it is done. [K23](K23-partial-without-a-fault.md) has the marks.

Each row is one run of `audit/run --seed 1 --scale 0.25`, on 10 cores of a busy machine.

| Build | Made-up queries | In the first 20 s |
| --- | --- | --- |
| Before | 0 to 62 | Every core stayed full, and the run was stopped |
| The whole warm-up | 20,000 | None failed, 7 partial |
| Up to 90 s | 13,000 to 16,000 | None failed, 805 partial |
| That, and queries wait for late rows | 13,000 to 20,000 | None failed or marked |
| All the fixes to load, with six episodes | 20,000 | None failed or marked, and every check held |

**Test.** `CrowdingTest` has the setting, and `FullLoadTest` the outcome.

**Cost.** Such a cluster is ready after about 25 s on 32 cores, by arithmetic, and took 90 s on 10. So is a store that `up` adds: 51 s beside a full machine.

**Still open.** Neither audit was run at the full load. A smaller cluster, a node that is restarted and one under `varve node` still stop at 10 s, since someone is waiting for them.
Ten stores and routers do not get warm in 90 s on 10 cores, so the wide audit fails there. Its replicas, which never warm up, then held a dozen elections in a minute, and answers were stale.

## The zones again

Each row is one run of `audit/run --seed 1 --zones`, on cores that other work shared. In both, no query of the cold start failed or was marked.

| Commit | Run | Result |
| --- | --- | --- |
| 2b6947e8 | `zone-roll` at half the load on 16 cores, stopped after its first roll | No query failed or was marked. **`ROLLS_ARE_SMOOTH` broke:** the p99 rose from 39 to 97 ms. |
| About 0daf128f | `zone-kill` and `zone-cut` at the full load on 28 cores | No query failed on the other routers. **`HEDGED_READS` broke:** 3 of 234,572 took 1.02 to 1.44 s. |

In the roll, the restarted zone's JVMs filled the cores for about 25 s. Two of the three slow queries came as 21 launchers started and took 17 cores. The third read its own write while a new leader was elected. Nothing was changed for these.
