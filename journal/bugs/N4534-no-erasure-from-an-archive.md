# N4534: nobody can be erased from an archive

**Found by** a review of the journal and the manual, by a model.

**How it showed.** A final `DELETE` of a key fails if its filter reaches archived days, although their dimensions and sketches hold that key.

**Cause.** Jobs read rows, and [an archive](../archives.md) has none. Groups could be dropped by their dimensions, but a sketch cannot give a value back.

**Not fixed.** No fix has been tried since that review. The marked test is `ArchivesTest.anErasureReachesTheKeysInArchives`.
