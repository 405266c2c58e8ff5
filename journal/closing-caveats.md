# Caveats that were faults

We reread every sentence of the manual that told of a loss, a wrong answer or a leak under default settings. Options were weighed by reasoning.

## A first sending is never a duplicate

The audit sent three parts once each, and got `duplicate: true`: the leader was cut, and a node had repeated its own command.

| Option | Verdict |
| --- | --- |
| The router answers `false` whenever it has retried | A client's real repeat would then sometimes be told `false`. |
| Make the commands `Identified` | It covers one node's retries, and not a router that turns to another writer, which uploads another object. |
| A random number for each client request, kept with the producer's latest batch and with each part | Chosen. It costs 8 bytes in each. |

The simulation then reported a doubled row, and was wrong: two copies of one sending in one command are both told that they were first. Its ledger now
knows that, and its producers check the flag.

## Rows that a replace missed

A flush ended after 4 s whatever happened. A dead writer's lease takes half of that, so a row that a user had seen could outlive the `DELETE` aimed at it.
Waiting without a bound would let one Kafka outage block every correction of a table. Now a successor joins the flush, which also ends it sooner in the usual case.
A task that is at work gets 20 s, and one that has an error or no writer gets 4. Rows that nobody can read from Kafka in that time are still carried.

## A column added while a replace waits

A part from outside was parsed with the schema of its lock, so the new column's values were dropped as an unknown field. It now gets the latest schema.
A `REPLACE` cannot know what to write there. Failing every such job would fail many that lose nothing, so the worker first counts the rows that have a value.

## Others

| Caveat | What was done |
| --- | --- |
| A cut log was missed after a reset | A chosen offset takes the epoch of the leader that was asked for the log's end. |
| A writer with a clock ahead refused pushes | Pushes and replays ask the leader for retention's time. That read needs no quorum, since an old answer only admits more. |
| The cluster's id was not in the catalog | The leader writes it there. A leader on another cluster's storage exits, and `restore` refuses another cluster's backup. |
| Tokens crossed the network in the clear | Refusing a token comes too late, and a generated certificate would have no names. So the node refuses to start, unless told that a proxy ends TLS. |
| Kafka passwords were in backups | Routers encrypt them, and writers decrypt. The cluster's TLS key would not do alone, as it is meant to be rotated. A test on real processes found that replays of rejected records need the key too. |
| JDBC had no marks | Avatica's protocol has no warnings, and its driver returns null for them. A partial answer is asked again without live rows. Refusing stale ones would break the promise that queries go on without quorum, so they are marked in the result's metadata, and refused on request. |

## Left, and why

- A broker that loses records and keeps its epoch looks, in Kafka's protocol, like one that lost none.
- Seconds sent to a table of milliseconds are valid times in January 1970, and are stored as sent. `load` refuses them, since it sees a whole file.
- Rolling back object storage with every replica leaves no witness.
- A broken `tokens.json` keeps the last good tokens. Failing closed would lock everyone out for a typo.

## The release's faults, on the release

Each test of a fault was run on the old behaviour.

| Fault | How | Result |
| --- | --- | --- |
| A1 | The writer's step of `WholeClusterTest`, on ce3d4bf | The writer joins, and does not exit. |
| A2 | Its restore test, on ce3d4bf | `restore` does not refuse. |
| B1, B2 | Each step of `CutOffTest` alone, on ce3d4bf | No push in 180 s |
| B3 | The same | 503 after 8 s |
| B4 | The same, for storage and for Kafka | The rows do not come in 180 s. |
| B5 | `StorageOutageTest`, with the router's wait for stores patched out | All three cases fail. |
| B6 | `BoundsTest`, with the first rules for job records | Three tests fail. |

These had only unit tests, and were run on real processes:

- **B7.** One store with a heap of 512 MiB took 8 million rows in six tables over 70 s, while its worker was stopped for all but a moment of each second. In ten samples
  the tails together held 5 to 62 MiB of their 64, and the process 1 GB at most. 410 pushes got 429 and were sent again. None of 420 queries failed, and the counts were exact.
  The worker lost its session at times, and the store then merged by itself.
- **B8,** as far as Linux allows. `up` was told that it ran on macOS, with no `flock`, `setsid` or `nproc`, and nodes without epoll. No node got the flag, and an append, a `REPLACE` and a query
  worked. The class caches were not built under the false name. Nothing has run on a Mac.
- **B9 and S3 Express.** `ExpressTest` runs a cluster with only a web identity, on a stand-in that wants a session and refuses prefixes that do not end in a slash. It restores there too.
