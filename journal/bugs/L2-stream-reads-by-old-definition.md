# L2: a stream reads later records by an old definition

**Found by** four independent testers, which were models.

**How it showed.** A writer was paused for 0.2 s while a column was added and a record with that field was produced. The row was committed
with null. An old `path`, `required` or `retention` was applied in the same way.

**Cause.** A task learned of a change from its feed, which Kafka's answer could overtake. The `PUT` waited only for its own router.

**Fix.** Such a change gives each of the table's tasks a notice, which the task confirms once it decodes by the new definition. The `PUT`
answers when no notice is left. A task that has not confirmed in 5 s is replaced, and its successor reads its uncommitted records again.

**Tried first.** Ending every task at the change. It was simpler and right, but the simulation found healthy clusters' answers marked
partial. Refusing an outdated commit has the same fault, since nearly every change meets a commit that is under way.

**Test.** `StreamRulesTest`, `StreamTaskTest`, and `KafkaConnectionTest` with paused writers.

**Cost.** A changed table takes one more command for each task, and its `PUT` waits for the slowest writer. A `GET` may show the new
definition before then.
