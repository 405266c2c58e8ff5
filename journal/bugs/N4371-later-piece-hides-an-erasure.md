# N4371: a swap undid an erasure that came between two pieces of a copy

**Found by** an independent tester (a model).

**How it showed.** A table was copied a day at a time. A row of the first day was erased before the second was copied. The swap passed, and queries showed the row again. So it was with a `DELETE`.

**Cause.** The copy noted only when its latest job had read the original.

**Fix.** It also notes the span that it has copied, and the part of that which was corrected since. The swap is refused until that part is copied again, or the copy is corrected.
To keep the first job's commit instead would have refused every copy of history beside hourly corrections of today.

**Cost.** Both are single spans, so two corrections far apart need the times between them copied again.

**Test.** `SwapRulesTest.aLaterPieceOfTheCopyHidesNoCorrection`.
