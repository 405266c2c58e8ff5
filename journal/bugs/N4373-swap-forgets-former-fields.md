# N4373: after a swap, a renamed column no longer read its former name

**Found by** an independent tester (a model).

**How it showed.** A column was renamed and its `field` cleared, so that it read both names. After a rebuild and a swap, a producer with the old name got 200, and null.

**Cause.** Former fields came from the column's own past, and a copy has none.

**Fix.** A column also reads the names that it has inherited for tenants' filters, which meant only its namesake.

**Cost.** None.

**Test.** `RenamedFieldsTest.soMayTheyOnceACopyHasTakenTheTablesPlace`.
