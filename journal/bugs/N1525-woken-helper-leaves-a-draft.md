# N1525: a woken worker leaves a draft in a finished export

**Found by** an independent tester, which was a model. It is open, and no fix has been tried.

**Cause, as read.** A worker that helps with an export never discards its drafts when the lock has ended. Release 0.4.0 left the draft too, but its backfills passed over it.
