# A failover that fails safe

**Problem.** Six scripts of independent testers lost rows through the standby that either storage still had (N4310 to N4313). Each step assumed that the one before had worked, and two compared a size or a number where they meant contents or a history.

## The order of a promotion

It catches up, checks the standby, seals the original, catches up again, puts the fence and begins the cluster. The seal comes after the first catch-up, so that a standby which cannot take over never stops a sound original.
Only the last step is irreversible. A test stops the whole at each request to either storage, by a kill, one error and a lasting outage, and runs it again.

| For an original that still commits | Verdict |
| --- | --- |
| Refuse until it has stopped | Reasoned: its nodes may be what the operator cannot reach, and a paused leader looks stopped. |
| Take the witness's next place | Built. The witness already stops old leaders this way. |

## Telling a fork

| Option | Verdict |
| --- | --- |
| Remember that a rollback was seen | Reasoned: it misses a follower that was down while the numbers passed. |
| Replay the original's log onto the standby's state, and compare digests | Reasoned: exact, but the log is kept only since the oldest backup, which is minutes. |
| Use the witness's claims as a list of reigns | Reasoned: it needs no new state, but claims go after 30 days, and a restore's mark does not say where the old history ended. |
| Note each new leader's first command | Reasoned: a leader commits other commands before that one, so a short fork is missed. |
| Note each break in the leader's clock | Built. The catalog already treats a step of over 2 s as an outage, and no rollback is quicker. |

It cannot see a machine that is rolled back with its memory and its clock, and that then passes the standby's commit before its clock is set. Nor does it protect a cluster whose upgrade is not finalized.

**A wrong guess.** A restore first noted the last commit that it had planned with. But going back may run beside a leader, so a follower can copy later commits before the restore takes effect, and would have seen a fork.
A restore now first tries with the exact commit, and only if no mark has followed. If one has, a leader is at work on this very storage, so it is no old copy, and the second try gives up the whole incarnation.
