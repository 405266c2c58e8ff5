# N4721: a rebuild by renames brought erased rows back

**Found by** an independent tester (a model), as a lead.

**How it showed.** A copy was renamed to the name that its original had left. Erased rows that were sent again were stored, and an erasure since the copy was undone.

**Cause.** Only a swap passed on tombstones, or looked at corrections.

**Fix.** Such a rename passes on the tombstones, and is refused if the copy lacks an erasure or cannot take them. A table that is no copy gets them if they fit its columns.

**Cost.** Producers get 404 until a refused rename is put right. Ordinary corrections after the last erasure do not stop it, so that there is a way to give them up.

**Test.** `SwapRulesTest.aRebuildByRenamesKeepsAnErasure`.
