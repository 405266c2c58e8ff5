# N4255: a clock that is set back puts queries' costs in the future

**Open.**

**Found by** an independent tester (a model), on real processes.

**How it showed.** A router's clock was set back by an hour, and 20 queries ran. After 25 s, `sys.query_costs` had none of them in the 5 minutes up to now, and all of them in the periods from 10 s ago on.

**Cause,** from the code. `QueryCosts.periodAt` gives the last period for any time before its end, also for one before its start.

**Test.** `ClockSetBackTest`.
