# K22: seeds in which a query times out, or jobs outlast the minute

**Found by** the simulation, on storage with Amazon's latency.

**Seed -68094454, fixed.** The only store restarted under a backlog of queries, which all lacked the same files. Each query took its own place in
the line for each file, so the line grew with queries times files. The simulation charges every turn as a request, and the line took over 7 s to
clear. On a real store such a turn is cheap, but the line had no bound. Queries share a file's place in `SegmentCache.loadForQuery`.
`QueryLoadsTest` shows it. To confirm the cause, we applied the change only from the store's last restart, so that the run was the same until
then. The query that had timed out was answered 0.6 s later. It costs one field for each cached segment.

**Seeds -58087320, -63292472 and -64093651, open.** Users submit 16 to 29 jobs, most on the same hours, so they run in turn. Each takes from 1 to
12 s and stages up to 217 tiny parts. In all three traces a job is claimed within about 50 ms of the last one's commit, so nothing is stuck: the queue
is longer than the minute. We did not try to make jobs faster, and did not lengthen the minute. `SimulationTest` marks the three. They need luck,
since other changes move them: -64093651 had stopped failing before we began.

Much of a job's time there is the simulation's own doing: its workers fetch on 2 threads, and real ones on 32. We replayed -58087320 unchanged up to its last fault,
and gave workers 32 from there. The same queue, of which 9 jobs had ended in the minute, ended whole after 46 s. We left the simulation as it is, since that would change its timing, and
a longer queue would still outlast the minute.

**Seed 1099521631732** and -44099075 no longer fail, and were not traced. They are in `SimulationTest`.

**Seed -44099075 failed again** when the router's messages changed, with 25 jobs in place of 22. A quarter of its minute went to edits uploading one tiny segment each. Up to 16 small segments now share an upload,
and the seed passes. That change also moves the run, so the gain was not measured by itself. A longer queue still outlasts the minute.

**A later search.** Other changes have since moved all three seeds, which now pass by luck. Of the 30,000 seeds from -58130000, we ran those with a long run and the smallest outputs. None failed, and the slowest recovered in 36 s.
The cause stands, so the mark stays.
