# L14: a comment swallows the line after a lone carriage return

**Found by** an independent tester, which was a model.

**How it showed.** `DELETE FROM ev -- note<CR>WHERE adv = 10` deleted every row.

**Cause.** The lexer looked only for a line feed.

**Fix.** A comment ends at either. One with text after a form feed, a vertical tab, U+0085, U+2028 or U+2029 is refused: editors disagree on whether
those end a line, and either guess could change what a `DELETE` hits. Line numbers in errors count carriage returns too.

**Test.** `EdgesTest.aCommentEndsWithItsLine` and `aCommentThatOnlyLooksEndedIsRefused`.

**Cost.** None.
