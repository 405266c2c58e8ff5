# N4753: `varve sql` runs a `DELETE` that is inside a nested comment

**Found by** an independent tester (a model). A block of a script was commented out, and had a comment of its own. The `DELETE` after that one ran, and only the last `*/` gave an error.

**Cause.** The command ended a comment at the first `*/`, as the router and Druid do. Standard SQL and Postgres nest comments.

**Fix.** The command nests them, and blanks such a comment before the router sees it. If nesting would leave a comment open, as in `/* in/*.csv */`, a script is read as before, and the shell waits for more lines. Refusing the line would not do there, since the rest of a pasted block would then run.

**Test.** `StatementsTest.nothingRunsThatIsInsideANestedComment`.
