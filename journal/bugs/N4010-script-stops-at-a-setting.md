# N4010: a script stopped half done at a setting

**Found by** an independent tester (a model).

**How it showed.** `sql --set reopen=true "UPDATE …; INSERT …"` committed the correction, and refused the `INSERT` for that key.

**Cause.** Every statement got every key, and a write refuses those that it does not honour.

**Fix.** Every change accepts the permissions `reopen` and `acceptLoss`. Among several statements, the command leaves out the keys that would make no difference to one.

**Cost.** A key that a statement cannot honour, such as `snapshot` for an `UPDATE`, still stops the script there.

**Tests.** `RepeatsTest.aChangeTakesAPermissionThatItDoesNotNeed`.
