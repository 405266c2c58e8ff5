# N4057: the manual's steps for a renamed column nulled its values

**Found by** an independent tester (a model).

**How it showed.** 499 of 1,000 events lost their customer. They had the old name, and were read after the column's `field` was cleared.

**Cause.** A column read one name at a time, but partitions and producers change over at different times.

**Fix.** Once its field is cleared, a column also reads the former names that no other column has had or reads. A record may have several, if their values agree or all but one are null. To read both names from the rename on would have changed rows that queries had shown, and to stall at the old name would have left mixed partitions with no way on.

**Cost.** A record with both names leaves the fast parser. One in which they differ is rejected.

**Test.** `RenamedFieldsTest`.
