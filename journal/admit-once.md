# A scan is admitted once, and short ones stay on their I/O thread

## Cold scans

**Problem.** In `cold`'s bursts of old weeks, queries on the last day were refused or timed out, though all their rows were cached. A trace of every scan showed two causes.

1. The last day and an old week are the same SQL, and a flow ignored the window. So the gate sent the cached query to the line where the old weeks waited, and the router's brake refused it with them. It waited 791 of its 829 ms for a place.
2. A scan gave up its place for each wave of fetches, and queued again. An old week took 4.5 waves, and waited 3.8 s for cores against 0.8 s for storage. In two runs, 38 and 86% of the requests to storage were for scans that never answered.

**Design.** The router puts the window's age into the query's shape, in steps of four from 4 hours. A scan that lacks files takes a place before it reads any, keeps it, and goes straight to the cores after each wave.

Each row is **one run** on 8 cores of a machine whose load was 15, 60 and 100, in that order. A cell gives three bursts, each of about 2,300 queries on the last day and 1,250 others. No answer was wrong.

```bash
bin/varve bench --variant cold --stores 1 --writers 2 --meta 1 --events 30000 --seed 11 --history-rows 150000 --queries 300 --partitions 12 \
  --warmup 30 --duration 10 --surge 10 --calm 8 --set warmUpMillis=0 \
  --set store.cacheBytes=300000000 --set store.pageBytes=40000000 --set store.layoutBytes=20000000
```

| Build | Last day: lost | Its p99, ms | Others: timed out | Others: refused |
| --- | --- | --- | --- | --- |
| `3487abb5` | 225, 622, 426 | 5,766, 791, 4,542 | 381, 8, 221 | 183, 547, 399 |
| With the window's age | 0, 0, 9 | 2,620, 2,112, 1,485 | 99, 14, 24 | 414, 525, 538 |
| And admitted once, `f94569bf` | **51**, 0, 0 | **8,740**, 354, 469 | 45, 3, 1 | 509, 594, 587 |

**What went wrong.** In that first burst, refusals came after 7 s. A queue stood only once 32 scans had passed its oldest, and four old weeks ended in a second. A cold line now counts its progress in files.

A tester then found a deadlock that this design brought. A scan that passed 100 ms moved to the cold line, and waited there while its wave held room that the placed scans were waiting for. We had not checked what a moving scan holds.

| Option | Verdict |
| --- | --- |
| A fixed number of cold places | The prototype needed 4 for old weeks of 116 requests, and 32 for `month`. So a scan takes a place for each file that it lacks. |
| One line for all scans that fetch | Reasoned. Whenever an old week is next and does not fit, the query that lacks one page waits behind it. So there are still two lines, but they work alike. |
| No line for scans that lack few files | Reasoned. Beyond storage's capacity they would all time out, and none be refused. |
| Cold scans take the places of long ones | Reasoned. An outage of storage would then stop long scans of cached rows. |

Since a scan now only moves forward, from one line to a later one, each line has its own lock and the gate has none.

## Short scans

**Problem.** A scan started on its I/O thread only while that thread had been busy for under a millisecond. So the nearer a store was to its capacity, the more scans changed threads: 87% of their time at saturation.
Each of those took the gate's lock twice and the run queue's four times. With 1.3 cores idle, threads were blocked for 18 s in 4 s, 85% of it on the gate.
That is why a query cost more as the rate rose, and why goodput fell beyond capacity.

**Design.** Each I/O thread has a `Line` of its own, with eight places. It runs their scans for a millisecond, sends the replies, and reads its sockets again. So its queue is fair and can be cut, as the gate's was.
A store has as many such threads as a router, up to 16, where it had a quarter of its cores.

The class `SHORT` was meant to go, and stays as the name of those lines. A scan of 1 to 5 ms goes on in the run queue, and something must bound how many do. In `MEDIUM`'s line, it would wait behind scans of 100 ms.
A scan that cannot be sliced is still dropped from the I/O thread after 6 ms, but the rest that follows applies only to its shape and its thread.

One run each, on 8 cores of a machine whose load was about 125, with one store and the old brake. The bench's client had at most 512 connections a thread.

| Offered a second | 10,000 | 14,000 | 18,000 | 24,000 |
| --- | --- | --- | --- | --- |
| Served before | 6,911 | 6,171 | 8,067 | 8,646 |
| Served with a line for each thread | 10,029 | 14,020 | 16,121 | 18,252 |

The second run also got more of the machine, so this overstates the gain. At 3,000 a second, a query took 0.88 and 0.86 ms of CPU. [The next entry](credit.md#on-32-cores) has 32 cores.
