# N1481: elections that kept coming kept a dead client's lock

**Found by** reading, during the fix of [C29](C29-stuttering-leader-keeps-dead-sessions.md).

**Cause.** Each election and each failed tick gave every lock a whole lease. One every five minutes was enough, or one a week for the longest lease.

**Fix.** Only the first in a holder's silence does that. The lock then remembers how much of its lease had passed at each tick, and a later disturbance puts it back to that. This is a rule of version 5.

**Two simpler ways fail.** The flag for gaps in the log cannot serve, since an outage is a gap and then an election, and the client needs its lease after the second.
Doing nothing at later elections would count an outage in which entries are written but ticks fail.

**Test.** `WriterRacesTest.electionsThatKeepComingEndOnlyASilentHoldersLock`.

**Other timers, by reading.** Backups go by the stored ones' age. A lost store's grace is kept by each replica across its terms. A leaving task's deadline is set once. A reader's export gets its time limit again in each attempt, of which there are ten.
Sessions' leases still start afresh at each election, which matters only if those come every 2 to 4 s without end. That became [N1913](N1913-elections-keep-a-dead-writer.md).
