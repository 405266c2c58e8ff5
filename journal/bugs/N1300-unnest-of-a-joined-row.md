# N1300: UNNEST refuses the array of a joined table of one row

**Found by** the generated queries of `TenantRowsTest`.

**How it showed.** `FROM t, settings CROSS JOIN UNNEST(settings.ids)` got "UNNEST of a constant array is not supported".

**Cause.** The columns of such a table become constants, and the check for a constant array came after that.

**Fix.** Only an array that is written as a constant is refused. The other kind becomes the output of a stage, as after a union.

**Test.** `NestedSqlTest.theArrayOfAJoinedTableOfOneRowIsUnnested`.

**Cost.** Its input must fit the limit on a result.
