# N770: a late copy of a commit doubles a unique table's rows

**Found by** the simulation, in 4 of 2,000 seeds.

**How it showed.** After a replace, some identities had two rows.

**Cause.** The commit was refused because more rows had been sealed, so the job began another round of its carry.
A delayed copy of that commit then arrived, and was taken for the end of the new round, whose rows had not been checked.

**Fix.** A commit names the round that it ends.

**Test.** `InboxRulesTest.aLateCopyOfACommitDoesNotEndTheNextRound`.

**Cost.** One number in the command. No release had the bug.
