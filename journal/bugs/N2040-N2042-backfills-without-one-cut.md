# N2040 to N2042: three faults of the backfills' several cuts

**Found by** independent testers of release 0.5.0, which were models. [One cut](../one-cut.md) ends all three.

| Bug | How it showed | Cause | Test |
| --- | --- | --- | --- |
| N2040 | A unique table's lake backfill ignored `"caughtUp": true`. Beside a stalled stream it left 25 rows where 15 were due. | We had argued that such a table counts each event once. That is false for an event that the files void, or whose time or key they correct. | `UnreadRecordsTest.soDoesItsLakeBackfill` |
| N2041 | Of six locks with a `backfillId` on six hours, a third got 409. | Such a lock cut at the commit before its own, as if by `exportedAt`. That is refused if the commit granted another such lock. | `BackfillCutRulesTest.locksOfDifferentHoursDoNotRefuseEachOther` |
| N2042 | Only read: a replay could add a record that a lagging stream rejected after the request, beside the files' row. | Replays were held back only for what had been rejected by the request's arrival. They now are for all until the cut is filled. | `BackfillCutRulesTest.whatIsRejectedWhileItFillsIsNotReplayedIntoItsHours` |

A lake backfill without `overwrite` also failed if rows came while it waited, where the command kept them. Both now keep them. They came after the cut, so the backfill overwrites nothing.
