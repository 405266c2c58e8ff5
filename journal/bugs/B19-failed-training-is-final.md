# B19: one failed training of the class cache was final

**Found by** a model that read why CI had refused two changes, and confirmed by an independent tester with Ctrl-C during a build's first `up`.
Every later `up` printed "Caching this build's classes, once" and did nothing. Nodes then started slowly for good, and 56 MB of drafts stayed.

**Cause.** `ClassCache.make` took a log that was not empty as a sign that it need not try again. Trainings also failed far too easily on a busy machine:

- The rehearsal looked at its clock only between requests. A request that took over 5 s past the time limit failed it, as the append of 40,000 rows can.
- One 429 or 503 failed it, and so did 10 s without a reply.
- The time to stop its five nodes and delete their files counted against those 5 s too.

A router's or store's warm-up is the same rehearsal, and failed in the same ways. In CI, the first cluster trained while 13 test JVMs were starting.

**Fix.** Whoever finds a cache missing trains, in a folder of its own that is then deleted with any older drafts. A rehearsal's requests wait, and are repeated after
a passing refusal, until its time is up. That ends the rehearsal, and is no failure. It reports its work before it clears up. `bin/test` starts one cluster before
the tests of processes begin.

**Tests.** `ClassCacheTest.aTrainingThatFailedIsTriedAgainAndLeavesNoDraft`, and the two tests of `RehearsalTest` that are marked B19.

**Wrong guess.** We suspected that a space in the path breaks the training, since the JDK passes the class path in an environment variable. It does not.

**Cost.** Where a training always fails, each `up` now takes the time to try, and says so.
