# N850: a shared answer could stand for a later window

No release had this bug. It was found by reading, and no wrong answer was seen.

Queries share an answer if both windows end after every row that the asked stores have. A list of a projection's own keys asks only the stores of the stored rollup.
That rollup also covers other stores' rows, which may be later than any that the asked ones hold. A window that ended after those rows could then get the answer of one that ended before them.

Only queries that ask all slots now share. `WideQueriesTest` requires that such a list is not shared, and failed before the fix.
