# N4492: callers without a token lock out a token that comes with cookies

**Found by.** An independent tester (a model), who tested the fix for N4356.

**How it showed.** Beside 32 unfinished heads without a token, each request of an admin with 3 KB of cookies was closed without an answer. 0.6.0 answered them.

**Cause.** A token is seen only when its head is complete. Until then a head of over about 2 KB draws on the share of callers without one, and a full share refuses the newcomer.

**Still open.** The largest holder should give way instead. But a closed connection frees its memory only later, so the newcomer would have to stop reading until then, or N4356 would be back.
That fix stays, since without it such callers can end the router.

**Test.** `StrangersTest.stalledHeadsLeaveRoomForATokenBehindCookies`
