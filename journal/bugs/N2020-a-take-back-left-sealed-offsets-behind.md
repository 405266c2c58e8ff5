# N2020: a take-back left the timeline's sealed offsets behind

**Found by** the simulation's seed 2111199764283429, before any release had answers' ages.

**How it showed.** A unique table's answer was marked lagging, at 7 s, though it had every record that its stream would ever read below offset 39.

**Cause.** A reset forwards counts as sealed only once the appends that it has passed have left the inbox. A seal then puts the new offsets in the timeline, but `DiscardAppend` did not.
On a quiet topic, the mark would have stayed until the next record.

**Fix.** `DiscardAppend` publishes them too.

**Test.** `InboxRulesTest.routersHearOfAResetForwardsOnceTheRowsThatItPassedAreTakenBack`.
