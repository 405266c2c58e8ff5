# C34: a batch that is too large to seal stops its table

**Found by** an independent tester, which was a model.

**How it showed.** A batch with repeats in 9,900 buckets of 50 columns got 503, and so did every later one.

**Cause.** Its winners and spares took 13.5 MB to describe, and a command may have 12.6 MB. The limit on a batch was only an estimate, and the sealer repeated the same seal for ever.

**Fix.** If a seal fits no command, the sealer has its largest append refused with 400. A lower limit would have refused batches that work today, and could still be wrong once columns are added.

**Test.** `InboxRulesTest.aBatchThatIsTooLargeToSealIsRefusedAndOthersGoOn` tests the new rule. `SealSchedulerTest.aBatchWhoseSealFitsNoCommandHoldsUpNoOther` fails without the sealer's part.

**Cost.** None. The fix needs version 5 of the rules.
