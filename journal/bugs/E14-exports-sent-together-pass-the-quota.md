# E14: exports that were sent together passed a token's quota

**Found by** an independent tester, which was a model. Of 30 that a tenant sent at once, 22 were accepted, where two are allowed.

**Cause.** The router counted the token's jobs before it planned the query, and nobody counted again.

**Fix.** A job says whether its token may write, and the catalog counts as it commits. The mark is new in version 5 of the protocol. The router's count stays, since it spares the planning.

**Test.** `LakeRulesTest.aReaderHasTwoUnfinishedExportsWhichEndWithItsRights`.
