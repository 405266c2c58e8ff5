# Deciding that a file is dead

## Problem

One object packs segments of many buckets, which are hidden at different times. A file may also be
needed by a query on a recent timeline, by a replace, by a backup, or by a commit that is still on
its way. Everything here was reasoned, and checked by the model test; the options were not timed.

## Decisions

**Counts, not a scan.** Marking from the timeline would cost time in proportion to all segments, and
would race with commits. A count for each object changes in the same step as the timeline.

**A hold covers only what it could have seen.** Keeping everything hidden since the oldest lock or
backup is simpler, but merges rewrite fresh rows every second, so one slow backfill would keep all of
that. A hold keeps a segment only if its origin is older than the hold, and it was hidden later.

**Names carry a session and a number.** An age limit alone can't stop a paused process from
committing a file that was just deleted. So a condemned object stays on record, and a commit that
names it is refused. After ten minutes the record is replaced by a floor on its session's numbers,
which bounds the memory. Raising the floor at once would also refuse a slow upload that began
before a faster one.

**The grace runs on a clock that the log drives.** Each entry advances it by at most 2 s. With the
leader's calendar, an outage or a jump would end every grace and lease at once, just when routers
are serving old timelines.
