# N4754: a view `AT SNAPSHOT` applies today's query

**Open.** Found by an independent tester (a model). After `CREATE OR REPLACE VIEW`, an invoice that was read from a snapshot changed from 10 to 77.

**Cause.** A snapshot keeps only tables, and a view does not record when it was replaced.

**What a fix needs.** Keeping the old text would give a tenant rows that the view hides today. So a view must record the commit of its last replacement, and a query on an earlier snapshot be refused. That needs a way to ask for today's text, which a corrected view is often meant for. No fix has been tried.

**Test.** `ViewPlansTest.aViewThatWasReplacedSinceASnapshotDoesNotChangeItsAnswer`.
