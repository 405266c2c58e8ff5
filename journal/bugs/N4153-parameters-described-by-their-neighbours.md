# N4153: parameters were described by the tokens beside them

**Found by.** An independent tester (a model).

**How it showed.** `qty >= $1 * price` was described as a `bigint`, so asyncpg cut 0.5 to 0. The parameters of an `INSERT` were text, which its columns refused.

**Cause.** The types were guessed from tokens and from the names of columns.

**Fix.** [The planner types parameters](../typing-parameters.md).

**Cost.** None.

**Test.** `TypingTest`
