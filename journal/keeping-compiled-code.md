# Keeping compiled code

**Problem.** A store and a router rehearse 20,000 queries before they join. Yet after a load of 204 s, the first 6 s of `full` cost the store's compilers 14 CPU seconds, the router's 4, and the 48 writers' 24.
Earlier entries put that down to branches that the rehearsal had not taken.

**Cause.** The JVM had thrown the code away. Since JDK 20 it unloads compiled methods that have not run for some collections, and it sets that number by how soon the code cache would fill at the recent rate.
A warm-up compiles 2 MB a second, and the JVM goes on believing that rate for minutes. So with the cache 15% full, code lasted for two collections.

The JVM's log showed it (`-Xlog:codecache,jit+compilation=debug,deoptimization=debug`). In the first 4 s of queries, a router optimized 391 methods again, and only 10 had made a wrong guess. Each writer compiled 1,321 again.

**Fix.** `-XX:NmethodSweepActivity=0` for every role. Code that has been replaced, or whose class has gone, is still freed.
