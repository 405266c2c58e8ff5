# B24: untrue sentences and failing examples in the manual

**Found by** independent testers, which were models, on real processes.

| How it showed | Fix |
| --- | --- |
| The examples of unique tables and of reach needed columns that the README's table lacks. | Those pages create their own tables. |
| The undo example got 409 straight after the `UPDATE`. | The page says to wait for the job. |
| The undo of a `DELETE` that matched nothing named only wrong reasons. | The message names that one too. It is part of the catalog's rules, so only from V5 on. |
| `{d '2027-01-05'}` was refused as the literal '1000', which is the lexer's placeholder. | The message says that JDBC's escapes are not supported. |
| `STRING_FORMAT` of a null, and an export that did not load unchanged | See [N1303](N1303-format-cuts-null.md) and [N1011](N1011-corrected-rows-are-filtered-again.md). |

**Cause.** Nothing ran the manual.

**Test.** `ManualExamplesTest` pastes ten pages' examples into `bash` against a real cluster, and compares the output with the page's. Its first run found an answer with a stream that the example never created.
It leaves out the examples that need Kafka, DuckDB, Kubernetes or a fault, and puts a directory in the place of S3.

**Cost.** The tests need `curl` and `jq`.
