# W51: unsealed rows hide a reset, and their loss takes it back

**Found by** an independent tester, which was a model.

**How it showed.** After a reset to offset 50, a lock was given 100, and ten events that its replace had left out came back. If the unsealed file was lost, the reset itself was undone, backwards or forwards.

**Cause.** An append in the inbox remembered where it began. Positions were worked out from that, also when a reset had come since.

**Fix.** A reset first takes back the unsealed appends of its partitions. [The design](../taking-appends-back.md) says why they cannot stay.

**Tests.** `InboxRulesTest.aResetOutranksUnsealedRows`, and `SimulationTest.everyPromiseHoldsWhileUnsealedRowsAreLostResetAndReplayed`.

**Cost.** Such a reset restarts all the table's tasks. The fix needs version 5 of the rules.
