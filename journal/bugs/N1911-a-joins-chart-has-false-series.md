# N1911: the chart of a join had a series for each total

**Found by** an independent tester of W61's fix, which was a model, in Chromium.

**How it showed.** Two hourly totals that were joined on the hour were drawn as one series for each value of a total. So were hourly totals under `SELECT DISTINCT`.

**Cause.** A join looks its columns up by the key, so `GroupingKeys` took them for functions of the key, and so for keys. `DISTINCT` is a grouping by all columns.

**Fix.** A number is no key if the keys that it follows from are columns of the result too. A `DISTINCT` that keeps all the keys of the grouping before it changes none.
Leaving out all that is looked up was rejected: a name that is shown in place of its id is the only thing that tells its groups apart. Text stays a key, since it labels bars.

**Test.** `GroupingKeysTest`.
