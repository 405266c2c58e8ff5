# Lanes and the logged cut on separate machines

## The question

One machine of 32 cores carries 300,000 events and 1,500 queries a second on 16 to 45 stores, in 9 to 12 cores. Ten times that does not fit on it, and its processes
cannot lose a network or a zone. [The last attempt](the-target-on-machines.md) collapsed on requests to object storage, which lanes have since divided by 60.

1. Do 32 machines of 8 cores now hold 3,000,000 events from 480 partitions and 15,000 queries a second, at a p99 under 50 ms? If not, what runs out?
2. Do they hold at least 80% of four times what 8 machines hold?
3. What does the loss of one machine of each role cost at that load, and that of a zone, with 2 ms between zones?

The second needs 8 and 32 machines, so we start with 8, and add the others once those work.
