# N4165: a time parameter over HTTP lost its microseconds

**Found by.** An independent tester (a model).

**How it showed.** `__time < ?` with 10:00:00.000500 lacked the row of 10:00:00.

**Cause.** A parameter's value held only milliseconds.

**Fix.** It keeps its text too, and the lexer makes a literal of that, which compares exactly.

**Cost.** A worker of 0.6.0 takes such a parameter for a `DATE` at that millisecond, until it is upgraded.

**Test.** `SqlRequestTest` and `DatesTest.aTimeParameterKeepsItsMicroseconds`
