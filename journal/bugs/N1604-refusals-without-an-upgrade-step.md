# N1604: three new refusals had no upgrade step

**Found by** an independent tester, which was a model. Batches that release 0.4.0 took got 400, and the changelog did not say so.

| Batch | Outcome |
| --- | --- |
| A quoted stack trace among tabs | It is taken again. `CsvTest.quotesThatMayBePlainTextSwallowNoRows` shows it. |
| A key `id`, where the column `id` has another path that the row lacks | Still refused. A query's row has the same bytes, and 0.4.0 stored null for it. |
| A stored row that lacks a column and has an unknown key | Still refused. An export of 0.4.0 looks so once a path has changed. |

The changelog now has a step for each refusal.

**Open.** Two ways to take the second batch were weighed, and both bring back a silent null that `FormatsAgreeTest` forbids.
One trusts any append that says nothing. The other trusts a row that also has an unread key, as a flattened event may have too.
`ProvenanceTest.anEventMayHaveAKeyThatIsNamedLikeAColumnWithAPath` and `aSparseStoredRowMayHaveAnUnreadKey` are marked.
