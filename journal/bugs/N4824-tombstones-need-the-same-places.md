# N4824: a table that has had an erasure cannot be rebuilt with columns in other places

**Found by** an independent tester (a model), on real processes.

**How it showed.** After an erasure and a `DROP COLUMN`, the swap with a plain copy got 409. A copy with a column less could not be renamed to the original's name, nor created under it.

**Cause.** A tombstone's digest has the ids of its columns in it, and a copy numbers its columns anew. Since [N4721](N4721-renames-pass-on-no-tombstones.md), renames pass on tombstones too.

**Still open.** Nothing is lost, but producers get 404 until a refused rename is put right. `SwapRulesTest.aCopyWithAColumnMoreInFrontTakesTheTombstones` shows it.
