# W9: a constant null loses its type

**Found by** an independent tester, which was a model.

**How it showed.** `clicks / COALESCE(divisor, 4)` truncated when the one joined row held a null `DOUBLE`.

**Cause.** Every null literal was taken for the untyped `NULL`.

**Fix.** Only the [label](W2-bare-null-makes-text.md) means "no type". A null parameter of type `DOUBLE` keeps it too. Other null parameters stay
untyped, since clients send any type for them.

**Test.** `RewritesTest.aTypedNullKeepsItsType` and `aNullParameterOfTypeDoubleIsOne`.

**Cost.** None.
