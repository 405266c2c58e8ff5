# One thread had half of a store's scans

## The problem

With short scans on I/O threads, `full` on 32 cores refused 1.2% of 20,000 queries a second while 38% of the machine was idle. The build before refused none. Each was one run.
The store's sixteen I/O threads used 5.5 cores together, and its scan threads 0.6.

All our profiles had added the threads of a pool together. Taken apart, these were the shares of the busiest I/O threads, of eight:

| Queries a second | Router | Store |
| --- | --- | --- |
| 1,500 | | 69%, 16%, 7% |
| 6,000 | 32%, 20%, 18% | 53%, 17%, 12%, and one thread had nothing |

A client's pool reuses the connection that it got back last, so a few of a router's threads read most queries. Each has its own connection to a store.
The store gave connections to its threads in turn as it accepted them, but bulk and HTTP connections took turns too. So two busy ones often shared a thread.
We infer that such a thread was full in the run on 32 cores, whose threads were not recorded one by one. At low rates a light query also waits there behind another's slice.

## Options

| Option | Verdict |
| --- | --- |
| The greeting names the caller's thread | Exact, but the greeting's bytes are frozen. Reasoned only. |
| Move busy connections while they are in use | Replies in parts could be reordered. Reasoned only. |
| After its greeting, a connection moves to the thread that has the fewest | Built. Bulk connections already moved then. |
| A thread with over eight scans in hand gives them to the run queue | Built, for a small router before a large store, where no assignment helps. It stops once half of the cores are wanted, since changing threads cost a prototype 12 to 21% of a scan. |

## What the two changes gave

They were not timed apart. New and old ran alternately, twice each, on 8 cores of a machine with a load of 70 to 125. No answer was wrong.

```sh
bin/varve bench --meta 1 --writers 2 --partitions 4 --seed 1 --stores 1 --events 10000 --history-rows 3000 \
  --warmup 35 --duration 15 --ladder 6000,9000,12000 --every-step --step 7
```

| | New | Old | New | Old |
| --- | --- | --- | --- | --- |
| The busiest thread's share at 1,500 a second, in the router and the store | 59%, 59% | 34%, 36% | 46%, 43% | 56%, **84%** |
| The same on the ladder | 17%, 23% | 19%, 26% | 17%, 26% | 29%, **54%** |
| p99 ms at 1,500 | 34 | 27 | 16 | 29 |
| At 9,000 | 55 | 81 | 628 refused | 72 |
| At 12,000 | 1,455, and 449 refused | 371 | 45 | 68 |

The store's shares now follow the router's, where before that was luck. **These runs show no gain in latency, and both new runs refused queries where the old did not.**
All eight cores were wanted and shared with other work, so they cannot show what idle cores would give. Another node's connection also takes a seat, so two of a router's still share one thread.

## Other things that were looked at

| Question | What was found |
| --- | --- |
| Why is the p99 of answers 1.2 to 1.9 s at twice the capacity? | In one run on 8 cores, refusals had a p99 of 1.1 s too, and the generator sent 0.4 s late. The first two seconds served 4,500 a second and the last 19,000. So the delay lies before admission, at the onset, and we guess in new connections and in compiling the refusals' code. |
| Would keeping the groups of queries on all keys between commits pay? | Merging cached results is 7% of a store's scans at 6,000 a second, and a busy router already shares two thirds of those queries. It was not built. |
| What is slow about long lists of string keys? | Looking each up in each young file's dictionary is 14% of a store's scans under `payments`. Skipping the keys of other slots would need the slots of a file, which a scan is sometimes told falsely on purpose. It was not built. |
| Do huge pages for compiled code help a router? | Four routers side by side showed no difference, but they were starved and still compiling. |
| Does the wide audit's cold start still break `KEEPS_UP`? | Not in one run of `audit/run --seed 1 --wide --scale 0.05` without episodes, on 8 cores of a busy machine. The 435 breaches came from a build without the rehearsal, so compilers keep their priority. |

The rest of a query's cost is flat. In a store, planning is 19%, prefetching 10%, encoding 6% and the kernel about 10%, and the top line is the wait for memory. In a router, the kernel is 24%, writing the result 12% and parsing the request's JSON 8%.

## On 32 cores

In one run of `full` each, the store refused 1,895 queries at 20,000 a second before the change, and none after it, at a p99 of 12 ms. Of 30,000 it served 24,361 before and 29,825 after.
The later build also has the cheaper layouts. [The table](where-the-time-goes.md#real-density-on-one-machine) has the rest.
