# N4803: a path such as `in/*` in a comment counts as a nested comment

**Open.** It is what the fix of [N4801](N4801-path-in-a-comment-changes-what-runs.md) leaves, and the same tester found it.

**How it shows.** If a later `*/` closes it, `varve sql` skips the statements up to there, as Postgres does. If none does, comments are read without nesting, so the rest of a block that was commented out runs.

**Why it is not fixed.** `a/* b */` is an ordinary comment too. Refusing a script that has two readings would be safe, but would also refuse some that 0.6.0 ran.

**Test.** `StatementsTest.norDoesOneWithoutAnExtension`.
