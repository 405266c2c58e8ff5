# N4492: callers without a token lock out a token that comes with cookies

**Found by.** An independent tester (a model), who tested the fix for N4356.

**How it showed.** Beside 32 unfinished heads without a token, each request of an admin with 3 KB of cookies was closed without an answer. 0.6.0 answered them.

**Cause.** A token is seen only when its head is complete. Until then a head of over about 2 KB draws on the share of callers without one, and a full share refuses the newcomer.

**Fix.** The connection that has drawn on the share for longest gives way. A closed one frees its memory only later, so the newcomer may use that room at once, but all such loans together are at most one more share. Evicting the largest holder would have let many heads just smaller than a browser's keep it out.

**Cost.** Callers without a token can briefly hold a sixteenth of the budget, and not a thirty-second.

**Test.** `StrangersTest.stalledHeadsLeaveRoomForATokenBehindCookies`
