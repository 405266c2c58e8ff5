# Warming up on real traffic

**Problem.** A store or a router ran [a made-up cluster](cold-starts.md) for 10 s before it joined. That cost about 90 CPU seconds when it had them, and did next to nothing when it had not:
in one wide audit on 8 cores, ten nodes answered 0, 0, 0, 0, 0, 0, 0, 2, 279 and 435 of their 20,000 queries. It also built no layout and fetched no file. So routers had a slow start for new stores, and the brake had rules for cold ones.

**Result.** Restarts are quicker and smoother, on an empty disk too. **A new cluster's first start is not cured:** it has no traffic to copy, and was far worse without the made-up cluster.

## What a study had found

A store was killed, restarted on its disk, and given 4,000 queries a second. Each row is one run on 7 busy cores, at 72c6eb43.

| Before the traffic | Refused |
| --- | --- |
| The made-up cluster, which answered 19 to 2,704 queries in 11 s | 12,341 |
| 11 s of real queries, 8 at a time, which were 16,000 to 43,000 | 7,035 |
| The same with G1 and huge pages, and 8 s more to load | 0 |

An ahead-of-time cache with profiles gained nothing, even when trained on that load. In `month`, every cold start lost 9,800 to 18,000 of 45,000 queries.

## The design

Each store and router keeps its last 4,096 requests. One that starts asks its peers for theirs five times a second, runs them 8 or more at a time, and drops the replies.
It is ready once, for 2 s, it has run two thirds of them, and been over 50 ms hardly more often than its peers.

| Choice | Why |
| --- | --- |
| The new node pulls, and routers do not push copies as the study proposed. | Routers already pass over a store that claims no warm shards, those of 0.5.0 too. The store alone knows when `/health` may be good. Routers and saved scans use the same loop. |
| It must keep up, and need not be as quick as its peers. | That is what its load needs, and it scales: no traffic takes no time. |
| Slow answers are counted on both sides, and not compared one by one. | Where 3% of scans wait for storage, they are not the same 3% on two stores. |
| A copy keeps its commit. | At a later one, rows follow its window, and it is read in another way. |
| A store sends copies to its own port. | They then run the decoding and the gate too. A router's go straight to its endpoint, since a copy has no token. |
| It goes on for as long as the disk fills, and its time counts from then. | A large disk takes minutes. This part has only a unit test. |
| More real requests than copies end it. | It is then the only copy, or its peers are full. |

**What is saved.** A store with no peer runs the scans that it wrote to its disk, every 10 s. Without any values they would match no row, and warm little. With all, the file would hold addresses that the logs take care to leave out.
So texts are blank and numbers stay. An erasure deletes the file before it ends, a quiet minute does too, and so does reading it, lest a scan kill the store twice. Routers save nothing.
A router's copies keep their tenant's filters, may only read, and go to a log and to meters that nobody sees.

## Figures

`bin/varve bench --variant restarts --history-rows 20000 --warmup 30 --duration 10 --replace-every 15 --calm 3`, at 6,000 queries a second on 32 idle cores. Each side ran three times, alternately, and no answer was wrong.

| | Made-up cluster, 3f8b0e69 | Copies, 53e061d5 |
| --- | --- | --- |
| A store: the worst second's p99, ms | 16; 738; 358 | 18; **982**; 35 |
| A store on an empty disk | 19; 20; 102 | 31; 18; 24 |
| A router | 24; 100; 402 | 53; 43; 69 |
| Refused in those | 0 | 0 |
| Seconds from the kill until ready: store, empty disk, router | 16, 17 to 18, 15 | 12 to 14, 15, 9 |
| First start: refused, of 180,000 | 62; 0; 0 | **48,341; 42,701; 48,291** |
| First start: timed out | 550; 0; 556 | 0; 0; 41 |

A store took 17,000 to 26,000 copies in 6 to 9 s, and a router 4 s. The goal of no second over 150 ms held in eight restarts of nine, against six.

On 8 cores of a machine with a load of about 100, at 2,000 queries a second, one run each:

| | Made-up cluster | Copies |
| --- | --- | --- |
| The worst second's p99, ms: store, empty disk, router | 1,899; 7,000; 115 | 95; 89; 141 |
| First start: lost, of 50,000 | 2,075 | 30,227 |

## The first start

We had expected that the made-up cluster was worth little, since it answered so few queries. That was wrong: even then it loads and links the code, before the load comes. So it could not be deleted.
It was at first off unless a setting asked for it. It now runs [whenever there is no traffic to copy](trying-warm-up-and-admission.md). It also still trains the class cache, and writers still run their own cheap task.

**Not built:** made-up queries on the real tables, while a cluster is idle. They would choose layouts and fetch files that nobody wants.

## Why the wide audit breaks `KEEPS_UP`

`audit/run --seed 1 --wide --scale 0.05` has only 100 queries and 15,000 events a second, but 17 JVMs. We sampled each thread's time on a core and waiting for one, on 8 cores of a machine with a load of 15 to 250.

- **The cores are full for over 15 s, and about 40% of that goes to compilers,** which all compile the same code. A cold query costs the routers about 13 ms and the stores 25.
- So each thread waits 8 to 15 times as long as it runs. That includes the replicas' and the stores' loops, through which every row must pass in turn. The first rows took 5 to 9 s.
- In one run the followers missed the leader's heartbeats 2 s into the load, and two elections took 9 s.

No row was lost, and each such answer gave its true age. Each row is one run, so only large differences count.

| Build | Answers that broke `KEEPS_UP` | Stale in the first 20 s |
| --- | --- | --- |
| 3487abb5, with the made-up cluster | 22 | 11 |
| 53e061d5, without it; this had the elections | 435 | 704 |
| That, with the optimizing compilers at `nice 15` | 3 | 18 |
| In place of that, each replica and writer in a session of its own, at twice the machine's load | 0, but 210 queries failed | 10 |

A session has a share of the cores to itself. Those nodes' waits fell to 2 to 5 times their runs, but those of the stores' loops rose to 25.

**It is not fixed.** Demoting the optimizing compilers is the best lead. It was not kept, since it has one run, and starved compilers are what kept clusters cold under a heavy load in [K16](bugs/K16-ready-before-warm.md).
A full-size first start on 22 machines had another cause besides: scans took 7.7 cores and layouts 5.1, and the compilers only 2.

## Left open

- We did not find the cause of the second with 982 ms. Our guess is the kill itself, whose survivor had so far served only half of the keys.
- Peers that run 0.5.0 keep no requests, so the first nodes of that one upgrade have only the made-up cluster.
- A store that is warm and is given new shards loads their files, but copies no scans.
- JDBC's queries are not copied.
- `month` was not run through an empty disk.
