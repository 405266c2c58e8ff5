# N4163: = ANY(array || value) glued the value to the last element

**Found by.** An independent tester (a model).

**How it showed.** `{1,2} || 3` sought 1 and 23.

**Cause.** The array became a list without a check that its bracket closed next, and lost its cast.

**Fix.** Only an array that stands alone becomes a list, and its elements are read by its cast. Any other is refused.

**Cost.** None.

**Test.** `PostgresTest.anArrayThatIsComputedIsNotTakenForAList`
