# W51: unsealed rows hide a reset, and their loss takes it back

**Found by** an independent tester, which was a model.

**How it showed.** After a reset to offset 50, a lock was given 100, and ten events that its replace had left out came back. If the unsealed file was lost, the reset itself was undone, backwards or forwards.

**Cause.** An append in the inbox remembered where it began. Positions were worked out from that, also when a reset had come since.

**Fix.** A reset marks those beginnings as outranked. A loss never returns to them, and they can only lower the position that users get.
[The first fix](../taking-appends-back.md#wrong-turns) dropped the unsealed rows, which lost those that Kafka no longer had.

**Tests.** `InboxRulesTest.aResetOutranksUnsealedRows`, `aResetKeepsUnsealedRowsThatKafkaMayHaveNoMore`, and `SimulationTest.everyPromiseHoldsWhileUnsealedRowsAreLostResetAndReplayed`.

**Cost.** A reset forwards shows in `committed` only once the rows before it are sealed. The fix needs version 5 of the rules.
