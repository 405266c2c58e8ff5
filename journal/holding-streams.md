# Streams wait after a promotion that may lack commits

**Problem.** A standby can lack a change to a table and the events after it. Its streams then read those events with the old definition, and drop or null them for good. [N4291](bugs/N4291-promoted-streams-read-before-lost-changes-are-repeated.md) lost 100 of 100 events in that way.

| Option | Why not, or why |
| --- | --- |
| Reorder the manual's steps, and start writers last | A restored stream owes all that it may have shown, so the new definition is refused until the stream has caught up. It would also be only a warning. |
| Have each change to a definition wait for the standby | No table could be changed while a follower is down, and each change would take a round of 5 s. |
| Hold streams for some minutes | Any length is a guess, and on the worst day the operator is busy. |
| Hold them until the operator says so | Chosen. It costs one request for each stream, and only if the original could not be read and sealed. |

A held stream is a failed one with a known error, so no message or stored format changed, and the status and the alerts already name it.

The first idea was to forgive its debt, so that definitions can change. But a `DELETE` would then have missed the rows that are read again, as in N4297. So the debt stays, and only the rule for definitions ignores it.
