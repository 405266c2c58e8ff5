# N4250: after a suspended machine wakes, old answers pass for fresh ones

**Found by** an independent tester (a model), on real processes. A preloaded library held their monotonic clock while they were stopped, as Linux does on a suspended machine. No real machine was suspended.

**How it showed.** A router slept for 8 s. Of 24 queries that were sent 6 s after an acknowledged append, 14 lacked its rows, with no mark and an age such as 617 ms. They had `refuseMarked` and a `maxAgeMillis` of 2000.
When a whole cluster slept beside a running Kafka, answers lacked events of 8 s ago for up to 0.3 s after it woke. A writer's sleep also made ages too small. Under a plain SIGSTOP every answer was right.

**Cause,** from the code. `Freshness` and the ages of sightings go by the steady clock alone, so no time has passed for them. `Witness` and `StorageClock` look at the calendar too, for this very reason.

**Fix.** The steady clock itself now counts a suspension, which so becomes a pause for all code, and pauses are well tested. Guards in `Freshness` and at each sighting would have left out the next place.
`SteadyClock` reads `/proc/uptime` whenever the calendar has drifted 50 ms from the JVM's clock. A native call for `CLOCK_BOOTTIME` would be exact, but each command would have to link it at its start. Going by the calendar alone would let a wrong clock move the time that retention counts.

**Cost.** Each reading of the clock also reads the calendar, and took 62 to 93 ns in place of 32 to 45, in four alternating loops of 5,000,000 on a busy machine. Up to 50 ms of sleep can go uncounted. A hypervisor that hides a pause from both clocks is not noticed.

**Test.** `SteadyClockTest` and `SuspendedRouterTest`.
