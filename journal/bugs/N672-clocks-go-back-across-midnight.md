# N672: an hour that is repeated after midnight was floored to the next day

Until 2011, St John's went back from 00:01 to 23:01. `TIME_FLOOR` put the 59 minutes that follow into the new day, while the clock shows the old one.
The kind is wider: weeks and months, a jump forward across midnight (Toronto in 1919), and every year for days whose origin is 01:30 or 02:30 in New York.

**Cause.** `TimeBuckets` took each period for one span of time. By the clock, each of the two days is two spans.

**Fix.** A calendar period now holds the times at which the clock shows it. Changing the floor alone would have made answers depend on their plans, so each user of periods says what it needs:

| User | Needs |
| --- | --- |
| The kernel, projections and rollups | The unbroken run around a time, and its floor |
| A job's regions, and the window of a filter | An instant that no period lies on both sides of |
| The rewrite of `FLOOR(t) = c` into a range of `t` | That the range is exact. Where it may not be, the comparison stays, and only bounds the window. |

`TIME_CEIL` of the repeated time is the new day's first midnight, which is before it. The second midnight would have given one day two groups.

**Tests.** `DatesTest`, and `TimeBucketsTest`, which compares days with `java.time` around every change of every zone.
