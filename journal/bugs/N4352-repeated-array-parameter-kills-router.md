# N4352: a repeated array parameter filled the router's heap

**Found by.** An independent tester (a model).

**How it showed.** A query named one array of 1 MB 3,000 times in `s = ANY($1)`, and ended the router.

**Cause.** `Translation.fill` parsed the text anew for each place, and kept every copy. It counted values, but neither their bytes nor the literals that stand for times without a zone.

**Fix.** Each use of a parameter is read once, and the statement's length is checked as it grows. A Bind is charged before its values are decoded.

**Cost.** A failed Bind closes the unnamed portal.

**Test.** `SessionPartsTest.aParameterThatIsNamedOftenIsReadOnce` and `literalsThatStandForParametersAreBounded`
