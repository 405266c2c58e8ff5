# N4376: a rebuild and a swap silently ended a table's uniqueness

**Found by** an independent tester (a model).

**How it showed.** A unique table was copied with `CREATE TABLE AS`, and swapped. A producer sent 10 events again, and the table had 20.

**Cause.** A query does not copy uniqueness, and the swap did not compare it.

**Fix.** A plain copy is refused the place of a unique original that has been sent events or files.

**Cost.** To give up uniqueness takes two renames.

**Test.** `SwapRulesTest.aCopyOfAUniqueTableMustBeUniqueToo`.
