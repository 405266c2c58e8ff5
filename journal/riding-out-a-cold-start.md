# Riding out a cold start

## The problem

Right after a first start and load, `full` refused about 4,400 of 67,600 queries. `3487abb5`, before [credit](credit.md), refused none, at a p99 of 3.6 s.
That number is about 3 s of queries, which suggested that one queue had been dropped whole. Reading the rules with that in mind gave three causes, and a run the fourth.

| Id | Cause | Change | In a test, refused before and after |
| --- | --- | --- | --- |
| N3081 | Credit takes any wait over 20 ms for a queue. On a cold machine each hop waits for a core, however few legs are sent. So credit fell to one or two legs, for any shape whose scans ran for over 5 ms. | A shape may always have a leg for each of the store's cores. Its status gives their number. | 3,631 of 4,000, and 0 |
| N3082 | A router's queue stood once it was 2.5 s old and not shrinking. All that was over 400 ms old was then dropped, with up to 9 s left to run. | It must also be bound to outlast a cold start: the time that it has lasted, and the time to work it off at the present rate, must pass 16 s. | 5,297 of 11,250 in a first form of the test, and 0 |
| | Keys take turns, so a busy key waited for as long as the whole queue lasted. | Until a queue stands, every other turn is the oldest leg's. | 115, and 0 |
| | A store's gate dropped, at 2.5 s, the burst that routers send before the first late answer. | It has the same rule, unless it is crowded or its scans wait for storage. | Some of 1,000, and 0 |

## Figures

One store on 6 cores of a 32-core virtual machine whose load was 110 to 200. That is a harder start than the standard one. Old and new ran alternately, as one build with the changes switched off and on. No answer was wrong.

```sh
VARVE_PROFILE=standard bin/varve bench --meta 1 --stores 1 --writers 2 --partitions 4 --seed 1 --events 10000 --queries 1500 \
  --history-rows 3000 --history-hours 200 --warmup 28 --duration 15 --replace-every 600
```

| Build | Refused of 41,940 in the warm-up | Its p99 |
| --- | --- | --- |
| Old | 1,771; 6,100; 646 | Refused |
| All changes, `83c3f62b` | 0; 0; 0 | 3.5; 4.5; 3.6 s |
| Only the legs for each core, two later runs | 2,305; 2,096 | Refused |
| Only the other three, two later runs | 1,680; 501 | Refused |
| All but the gate's, in two earlier runs, of 23,800 and 52,450 | 436; 4,151 | Refused |

**Neither half gains anything by itself.** In the run with 436, the store's own counter showed that its gate had refused 435.

On 32 quiet cores, one run of `full` with all but the gate's change (`af4bfd80`) refused 590, against 4,385 before. The whole change had not run there when this was written.

**The start is no quicker.** Queries wait for seconds where they were refused. Compilers take about 40% of a cold store's and router's time, and on these cores a rehearsal got through under 500 of its 20,000 queries.
A start that keeps queries waiting for half of their timeout still refuses them, and nothing here makes live rows less late (K23).

**Cost.** An overload of twice the capacity that is too small to crowd a router is refused after about 8 s, not 5. Its own queries wait meanwhile.

## Options that were only reasoned

| Option | Why not |
| --- | --- |
| Wait for half of the timeout, whatever the queue does | A heavy flood's first queries would wait for 30 s. |
| Take the least recent delay for the part that is no queue | A flood's own queue raises that, and so its credit, without end. |
| Wait for as long as scans get quicker | A layout makes them quicker in one step, after seconds without a sign. |

## The slowest 1%, which was not cured

In that run of `full`, the p99 at 1,500 a second was 7.7 ms: 22 for `publishers`, 10 for `places` and `advertisers`, and 5 to 6 for all others. So **even the lightest queries miss the goal of 5 ms.**

We timed each piece of the two heavy shapes, in one run at 150,000 events and 750 queries a second. These are mean microseconds, for all scans and for their slowest fifth.

| | All | Slowest fifth | Where it goes |
| --- | --- | --- | --- |
| `advertisers`, from a whole minute | 1,480 | 2,810 | Cached groups 740 and 1,080. Most of the rest makes new results, after a cut or a merge. |
| `publishers` | 2,050 | 4,550 | Files 810 and 2,420, fresh blocks 500 and 1,100, planning 300 |

Sharing answers within a commit, or keeping groups unpacked, would help the scans that are already quick. The slow ones are the first after their sources changed. Neither was built. No line had over 4% of a profile.

**Tried and removed (`2f0e9144`).** A shape whose recent scans took over 0.5 ms never started on an I/O thread while cores were free, so that light scans would not wait behind it.
In the three pairs above, the warm p99 was 5.9, 4.5 and 5.1 ms without it, and 4.4, 2.6 and 5.7 with it. The run of `full` had it too. It had 56 ms at 20,000 a second, and refused 2,142 at 30,000,
where an earlier build had 12 ms and 100. That was another machine and a gentler ladder, so it shows no loss, but nothing shows a gain.

## Twice the capacity

One run on the 6 cores, offered 20,000 a second, served 9,000 at a p99 of 1.4 s. Refusals had the same p99, and the generator sent 0.7 s late. We had guessed at a full queue of new connections, whose retry takes a second,
but the kernel counted no overflow. Nothing was changed.
