# L3: a lock's positions lack committed offsets

**Found by** two independent testers, which were models.

**How it showed.** A stream was deleted and created again while Kafka was down. A lock gave `{"live": {}}` and hid the stream's rows, so a
backfill that was cut there lost them. A deleted stream was missing too, and a reset showed -1.

**Cause.** Offsets belong to a topic's id, and positions found that only through a stream which had reached Kafka.

**Fix.** The table remembers the name and the stream of each topic that a stream leaves, and the offset before a reset. Positions list every
topic that has offsets, once. Where an earlier release left too little to tell, a lock from outside gets 409 until the stream runs.

**Test.** `StreamRulesTest`.

**Cost.** Positions have more keys: deleted streams, and `NAME@TOPIC_ID` for a stream's earlier topics.
