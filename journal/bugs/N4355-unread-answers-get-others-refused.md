# N4355: a tenant's unread answers got all others refused

**Found by.** An independent tester (a model).

**How it showed.** Beside 29 unread answers of 30 MB, an admin's answer of 30 KB got 429.

**Cause.** All callers shared one count of unread bytes.

**Fix.** Answers draw on [a share for each caller](../shares-of-budgets.md).

**Cost.** An answer of 16 KiB or more takes a shared lock twice.

**Test.** `HttpServerTest.aTenantsUnreadAnswersLeaveRoomForOthers`
