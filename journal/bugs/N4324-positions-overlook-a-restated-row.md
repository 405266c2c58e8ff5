# N4324: a lock's positions overlooked a row that a backfill had restated

**Found by** the simulation, with seed 2111199764283407 of `AgeSimulationTest`, once other changes had given that seed a new history. The rule at fault is unchanged since 0.6.0.

**How it showed.** A unique table had set a stream's rows aside, which holds the stream's positions back. A later row was sealed in another hour. A backfill with an earlier cut then brought the same event, so the sealed row became a spare.
The next lock of that hour was granted with positions before the row. A replace that ends its rows there would have dropped the event.

**Cause.** Such a lock is refused if its hours have rows from after the set-aside ones, and that looked only at the bucket's own entries.

**Fix.** Under rules 7 it looks at the spares too, if the bucket has been replaced since. Spares go when their undo expires, so rows that stay aside for longer than `undoFor` could still show it.

**Test.** That seed.
