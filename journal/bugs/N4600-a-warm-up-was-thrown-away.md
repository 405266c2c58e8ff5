# N4600: a node that had waited for its load was cold again

**Found by** the developers, in the threads' CPU times of `full`: a store that had finished its rehearsal compiled for 14 s more. 0.6.0 has it too.

**Cause.** The JVM unloads compiled code that has not run lately. After a warm-up, "lately" meant two collections, or about a minute.

**Fix.** `JvmFlags` turns that off for every role. [The design entry](../keeping-compiled-code.md) has the figures.

**Cost.** A few MB in each node.

**Test.** `CompiledCodeTest`.
