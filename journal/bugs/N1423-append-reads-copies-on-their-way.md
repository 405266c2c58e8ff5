# N1423: a backfill that appends read half-copied files, such as `a.csv.filepart`

**Found by** a model that read the code.

**Cause.** An append read every name that was not on a list of drafts.

**Fix.** It refuses any name in which a word, a `~` or a random tag follows a format's ending. Refusing anything there was tried first, and refused Redshift's `a.csv0000_part_00`. Refusing all unknown names, as a replace does, would also refuse `a.dat`, which 0.4.0 read.

**Test.** `DataFilesTest.orWhatMayBeACopyOnItsWay`. **Cost.** Finished files such as `a.log.old` must be renamed.
