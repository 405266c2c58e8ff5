# N1421: a quote in a file of tabs swallowed rows

**Found by** an independent tester, which was a model. A cell began with a quote, and the rows up to a cell that ended in one became its text.

**Cause.** Many writers of tabs and bars never quote, and others quote as CSV does. The file does not say which.

**Fix.** A quoted cell is refused if its lines would all be whole rows without the quotes, since only then do both readings pass. Commas are exempt: RFC 4180 says what their quotes mean, and every export must load.
Semicolons were at first exempt too, on the guess that their writers quote. A tester doubted that, and the test lost two of three rows with them.
Another found a rightly quoted stack trace refused, in a file of two columns. The lines now count as rows only if the time's place has a digit in one of them.

**Test.** `CsvTest.quotesThatMayBePlainTextSwallowNoRows`. **Cost.** One more pass over the quoted cells of such files.
