# C37: a moment without disk space broke a node's codecs until its restart

**Found by** an independent tester, which was a model. A limit on the size of files stood in for the full disk.

**How it showed.** With room again, every export on that worker still failed, and a stream of a zstd topic stayed stalled.

**Cause.** The codecs unpack a native library at their first use, in a class's initializer. Java never runs a failed one again.

**Fix.** Writers and workers use both codecs as they start. One that cannot logs why and goes on, since a temporary folder that allows no programs is no reason to refuse plain data.

**Test.** `NativeCodecsTest` looks for both libraries in the memory of nodes that have had no work.
