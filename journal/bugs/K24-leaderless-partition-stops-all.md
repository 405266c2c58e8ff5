# K24: one leaderless partition keeps every new task from starting

**Found by** a review of the project's assumptions.

**How it showed.** While a partition had no leader, a new or moved task read none of the topic.

**Cause.** A task first asks for every partition's range, and failed if one was missing.

**Fix.** A range may be unknown. The task reads the rest, and looks the topic up again when that partition answers. Until then a successor
does not claim to show all its predecessor's rows.

**Test.** `KafkaFailoverTest.aNewStreamReadsAroundALeaderlessPartitionAndTakesItUpLater`, `StreamRulesTest`.

**Cost.** `latest` in such a partition means its end when it is back.
