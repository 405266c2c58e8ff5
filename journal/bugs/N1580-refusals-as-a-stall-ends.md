# N1580: queries were refused as a stall ended

**Found by** `audit/run --seed 1 --wide` at 2b6947e8. It changed no answer.

**How it showed.** After `storage-cut all`, some scans of the hot key waited 3.5 s. None was refused meanwhile. In the second after they had been answered, 82 queries on that key got 429, while the others took under 0.7 s.

**Cause.** A router learns that a leg has waited too long only when the leg ends. After a stall that is when the queue drains. The brake allowed 250 ms for such answers, and took any longer run of them for a standing queue.

**Fix.** A long wait counts only if the legs that are now in flight would take as long, at the pace at which legs have ended since the first long wait.

**Not chosen.** Asking whether the queue has reached a new low in the last 250 ms. At 56 random arrivals a second, a queue that drains often has not. This was reasoned.

**Test.** `FlowWindowsTest.norIsOneWhoseQueueDrainsAfterAStall` had 61 refusals before, and none after. The audit's record does not name the rule that braked, so that it was this one is inferred from the timing.

**Cost.** None in the models of floods, which pass unchanged.
