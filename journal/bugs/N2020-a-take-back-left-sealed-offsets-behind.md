# N2020: a take-back left the timeline's sealed offsets behind

**Found by** the simulation's seed 2111199764283429, before any release had answers' ages.

**How it showed.** A unique table's answer was marked lagging, at 7 s, though the leader's own offsets showed no overdue record.

**Cause.** The sealed offset is the lowest start of the appends that resets have passed. So taking one of them back can raise it. A seal puts the new offsets in the timeline, but `DiscardAppend` did so only if no append of a stream was left.
A first test, with one append, therefore passed without the fix.

**Fix.** `DiscardAppend` always publishes them.

**Test.** `InboxRulesTest.routersHearWhenATakeBackRaisesTheSealedOffset`.
