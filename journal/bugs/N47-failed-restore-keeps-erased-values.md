# N47: a failed restore keeps erased values (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** A restore fails on a storage error. A later final erasure says `complete`, and two objects under `meta/incarnations/` still hold an earlier `UPDATE`'s text.

**Cause.** `Opening.make` stores two copies of the catalog before its mark, and deletes them only if `open` returns. `Beginnings.redact` reaches only the current one.

No fix has been tried, and there is no test yet.
