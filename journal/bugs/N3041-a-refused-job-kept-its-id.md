# N3041: a refused job kept its `requestId`

**How it showed.** In the release check, a lake backfill got 503 while all writers were down. Its retry got 200 with a job that did not exist, and the backfill never ran.

**Cause.** `JobRules.submit` remembered the `requestId`, and then returned the failed flush's refusal. The catalog takes a command's changes back only if the refusal is thrown. Release 0.5.0 has the same lines.

**Fix.** From version 6 on, the refusal is thrown. The other two rules that remember a `requestId` already throw theirs. `FlushTest` failed before the fix.
