# N4456: no erasure reaches a late row beside an archive (open)

**Found by.** An independent tester (a model), on real processes.

**How it shows.** A retention is lengthened, and a person's late row comes for an archived day. An erasure is refused unless its lower bound leaves that day out. Once the archive is deleted, queries show the whole row.

**Cause.** Since [N4207](N4207-late-row-ends-undo-of-retention.md), such a row stays until it is behind the retention. In 0.6.0 it went into the archive within seconds, which ended the undo of retention.

**Why it stays.** An erasure would have to edit the rows of archived days while leaving their archives alone, and both the router and the worker refuse any job there.

**Test.** `ArchivesTest.lateRowsBesideAnArchiveCanBeErased`, marked as a known bug.
