# N4217: an event comes back if its row was erased by a corrected value (open)

**Found by.** Working out [the rule for tombstones](../tombstones-that-doubt.md).

**How it shows.** An `UPDATE` corrects a misspelled name, and an erasure goes by the right one. The event, which has the misspelled name, is stored again.

**Cause.** Each digest keeps the columns that the statement read, so that it fits no row which the statement would have spared. This event is such a row.

**Why it stays.** A digest without that column would fit every stranger's row of the same time and other values. Restated columns are marked for the whole table, so after one corrected `customer`, backfills of day-dated orders would fail on strangers.
A hidden column with each corrected row's first digest would be exact, for a new format.

**Test.** `TombstonesTest.anEventStaysErasedThoughTheErasureWentByACorrectedValue`, marked as a known bug.
