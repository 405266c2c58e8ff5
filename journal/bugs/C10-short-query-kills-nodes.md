# C10: a short `SELECT` kills stores or the router

**Found by** an independent tester, which was a model.

**How it showed.** `STRING_FORMAT` with one long argument used 16,000 times, and 388 characters of nested sums around a `UNION`, ran out of heap.

**Cause.** Both were measured after they were built, or never.

**Fix.** The format is measured as it grows. Whatever is made by putting columns' expressions in their place is measured while it still shares its
parts, and so are all of a statement's scans together. The same search found `REGEXP_REPLACE` with many `$0`, and thousands of long constants in one
list. Both are bounded.

**Test.** `EdgesTest.aShortQueryThatMeansAVastOneIsRefusedBeforeItIsBuilt`, which counts allocated bytes.

**Cost.** Two new limits, and one more pass over each plan.
