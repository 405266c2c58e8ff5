# N2000: after a stall, pushes sometimes came at full speed

**Found by** `BackPressureTest`, when routers' new calls shifted its seed's random draws. The same script fails for 12 of 60 seeds on 0.5.0, and for 16 with the new calls.

**Cause.** Once stores catch up, the throttle takes the lag of the last batch that they have shown. That batch came 2 s into the stall, so after a stall of 4 s its lag
is about 2 s, which is just the limit. A little less, and a whole window was let in where one batch should have gone alone.

**Fix.** The lag is at least what the oldest batch was known to have waited. To take the oldest batch's own lag would add up to a whole round of asking, which is 800 ms with 40 stores.

**Beside it,** `SuspectQueriesTest` compared a lock's input with the table's later rows, and passed only while none of ten live rows had the key 3. It now commits those before it locks.
