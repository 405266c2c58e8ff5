# N1581: a router that waited for a core refused requests unread

**Found by** reading the record of `audit/run --seed 1 --wide` at 2b6947e8. Its `storm` and `flood` excuse refusals, so no check broke.

**How it showed.** At 750 queries a second on each router, dashboards were told that the router "gets more queries than it can read". One can read over 30,000.

**Cause.** `LoadShedder` took any round of an I/O thread that lasted 9 ms for a queue. On a full machine a round of two requests can last that long. A pooled connection that had carried one refused query
then had its next refused too, whatever key that was on. This is one way in which [a flood harmed its neighbours](K18-timeouts-in-a-flood.md).

**Fix.** A long round counts only once it has had 32 requests. At the audit's load, a thread collects that many in a stall of 0.7 s.

**Test.** `LoadShedderTest.aThreadThatOnlyWaitedForACoreReadsEveryRequest`.

**Cost.** A flooded thread reads at least 32 requests in each round.
