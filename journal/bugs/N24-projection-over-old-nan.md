# N24: a projection's `MIN` differs over a NaN that 0.1.0 stored (open)

**Found by** an independent tester, which was a model.

**How it shows.** After an upgrade, `MIN(d)` is NaN from the projection, and 0.0 with `fastPaths: false`.

The cause has not been traced, and there is no test. No input or job can store a NaN any more.
