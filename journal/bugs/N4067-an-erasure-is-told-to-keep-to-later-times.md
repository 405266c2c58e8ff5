# N4067: an erasure of open times was told to keep to later times

**Found by** an independent tester (a model).

**How it showed.** A final `DELETE` with a bound after `closedBefore` got 409 with that advice. A new table also took a `closedBefore` in 2100.

**Cause.** An erasure locks all times, and got the refusal of any such job. Nothing checked the field in a new table.

**Fix.** The refusal stays, since an erased row may share a file with a closed hour, and the erasure ends the closed period's undo. It now says so, and asks for `reopen`. A new table is refused the field.

**Cost.** A definition from `GET` needs that field removed before it can create a table.

**Test.** `ClosingRulesTest.everyCorrectionIsRefusedButNoOtherWork`.
