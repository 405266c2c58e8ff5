# N4110: two exports of a snapshot were refused without a way out

**Found by** an independent tester (a model).

**How it showed.** `export --snapshot` of a snapshot with an interval got advice about a query's joins. A lake export with the context key `snapshot` was told only that it takes no such key.

**Cause.** The command asked for the table's first and last times, which reaches outside the interval, and passed that refusal on.

**Fix.** The first now asks for `--interval`, and the second for `AT SNAPSHOT`.

**Cost.** None.

**Tests.** `TenantsTest`, in its export of a snapshot.
