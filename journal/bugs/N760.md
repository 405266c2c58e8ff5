# N760: a dead writer marked answers later than it had

**Found by** restoring a test whose limit had gone from 1.2 s to 2 s.

**How it showed.** An answer was unmarked 1.2 s after a writer with live rows was killed. It had every row that was ever shown, so it was only short of newer ones.

**Cause.** Stores used to notice that their polls failed. With [the cut in the log](../cut-in-the-log.md) only the leader marks a writer, and it waited for two missed heartbeats.

**Fix.** After one missed heartbeat the leader calls the writer, and marks it at once if the connection is refused. A shorter wait for all writers was the alternative,
and would have marked answers for any pause of 0.6 s. A machine that vanishes refuses nothing, so it is still marked after 1.5 s.

**Test.** `SlowStoresTest.aDeadWriterMarksThemAsSoon`.
