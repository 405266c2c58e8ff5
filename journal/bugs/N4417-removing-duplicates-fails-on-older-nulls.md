# N4417: removing duplicates fails on nulls from before a column was required

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `REPLACE ... SELECT *` kept such nulls, but `DISTINCT *` and `QUALIFY` failed. No row was changed.

**Cause.** `Relation.isCopy` goes by `Operators.storedAt`, which stops at a grouping or a window. N3020 names this limit.

**Still open.** `Operators.copiedFrom` sees through both, but overlooks the nulls that an outer join adds, so it cannot decide alone.

**Test.** `NotNullTest.norDoThoseThatARemovalOfDuplicatesKeeps`
