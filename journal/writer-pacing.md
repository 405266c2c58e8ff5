# How often a writer wakes

**Problem.** 48 writers each take 6,250 events a second and should share 2 to 3 cores, while an
event becomes visible within 250 ms. At that rate a row costs about 1.3 µs in a hot loop (decode
0.7, serving four stores 0.2, encoding 0.4), which is 8 ms of each second. The rest is the price of
waking up, so the periods matter more than the parser.

**Choice.** The broker sets the pace. A fetch asks for 512 KiB and waits at most one chunk period,
and each fetch becomes one chunk, with no timer of ours. Polling on a timer was rejected by reading
the client: it sends its next fetch as soon as a poll returns, so a timer would find an old reply
and need two fetches a period. On a backlog the size limit answers first and nothing waits.

## Cost against the periods

One writer (Serial collector, sees 2 cores), one partition, 6,250 clicks a second with 2% late, two
stores polling. CPU time by thread over 20 s, starting 70 s in. One run each, on a 32-core machine
that was busy with other work, so trust only the large differences. Milliseconds of CPU a second:

| Chunk, ms | Commit, ms | Fetch | Decode, publish | Encode, upload | Network | Other | Sum | JIT compiler, extra |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 1,000 | 33 | 26 | 5 | 10 | 5 | 79 | 47 |
| **100** | **1,000** | 14 | 14 | 4 | 8 | 5 | 45 | 29 |
| 400 | 1,000 | 7 | 13 | 5 | 6 | 4 | 35 | 8 |
| 100 | 250 | 14 | 18 | 10 | 10 | 5 | 57 | 24 |
| 100 | 4,000 | 15 | 15 | 3 | 7 | 4 | 44 | 20 |

100 ms and 1 s sit at the knee: longer periods save little, and shorter ones cost 25 to 75% more.
Multiplied by 48, that is 2.2 cores, or 3.5 while the compiler is still at work. We expected the
compiler to be done within a minute. It was not, presumably because code that runs ten times a
second gets hot slowly, and every JVM compiles it for itself. In a second pair of runs, the default
took 53 ms plus 15 for the compiler, and `-XX:TieredStopAtLevel=1` took 58 plus 2. We kept the
default, since a backlog needs the faster code.

Small commits also store worse. Before merging, a row took 29.3 bytes in commits of 1,250 rows,
22.6 in commits of 6,250 and 19.1 in commits of 25,000.

A fresh writer read a backlog of 8,000,000 events with 22.5 s of CPU, compilation included: 356,000
events a second for each core.

## Pending origins

A chunk can't be published until its buckets have origins, and an allocation is a metadata round
trip. So each commit mints spares. A busy bucket holds two, because the rows that arrive while a
commit is in flight can't wait for that commit's successors. Spares are capped for each task and
given back after 4 idle seconds, since every query plans them.

A commit's reply and an allocation's can cross. Filling the lower origin second would let a snapshot
show later rows without earlier ones, so such an origin is given back unused. This was found by
reasoning.

A chunk waits as a whole for its allocation. Without quorum, new rows therefore stop appearing at
the first event for an unallocated hour, though those already shown stay. Publishing the other
hours would be allowed, but `read` would no longer be one offset. It was not built.

## Pushed batches

No batch waits for company. Two groups may be in flight for each table, and whatever arrives
meanwhile forms the next. With 24 producers sending 780 rows four times a second through a router to
2 writers and 3 metadata replicas, the wait for an acknowledgement was (p50/p99) 29/48 ms and
53/130 ms on the busy machine. In a third run, with a load average near 200, the writers fell behind
and it was 5.8/9.2 s. Only memory bounds that queue.

Each batch first asks the leader for the current schema. That costs a round trip or two, but with a
lagging copy a column added through another node would be dropped silently as an unknown field.

A 64 MiB CSV batch of 1,089,000 rows was first refused by a 640 MiB writer, because its columns had
just doubled to two million slots. Rows are now set aside in pieces, and it takes 1.3 to 2.3 s
(up to 5.2 s in the overloaded run).
