# B6: undoing a drop runs a stream that had failed

**Found by** an independent tester, which was a model.

**How it showed.** Of two streams on one topic, the one that had failed ran after the undo, and the other failed.

**Cause.** Both started again, and the first to reach Kafka got the topic.

**Fix.** A failed stream stays failed, and a stream that starts again keeps its topic against a newcomer.

**Test.** `StreamRulesTest`.

**Cost.** None.
