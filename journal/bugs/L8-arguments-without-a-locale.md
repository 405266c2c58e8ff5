# L8: without a locale, arguments lost their non-ASCII text

**Found by** an independent tester, which was a model. Under cron, `bin/varve sql "DELETE ... WHERE city <> 'Zürich'"` deleted Zürich too.

**Cause.** Java decodes arguments by the locale, and puts U+FFFD for each byte that it cannot decode. Standard input was decoded as leniently.

**Fix.** `bin/varve` switches an ASCII locale, or one that is not installed, to `C.UTF-8`. That also mends files' names. Every command refuses an
argument with U+FFFD, as the prompt does a line, since nothing shows whether the user typed it. Standard input is strict UTF-8, and can hold one.

**Tests.** `FormatsTest.anArgumentIsUtf8WithoutALocaleAndIsNeverMended` and `standardInputMustBeUtf8`. The prompt's check has no test.

**Cost.** One run of `locale` for each command.
