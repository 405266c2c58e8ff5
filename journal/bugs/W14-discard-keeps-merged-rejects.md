# W14: a discard keeps rejected records that were merged

**Found by** an independent tester, which was a model.

**How it showed.** A discard answered 200, the listed records stayed, and a replay made them rows.

**Cause.** A merged file has its latest input's commit, and a discard dropped only whole files.

**Fix.** Each record keeps its own commit through merges and replays. A discard also marks the next file, whose earlier records then count
as gone, and a rewrite that had read it conflicts. The stream's writer soon rewrites that file to free the bytes.

**Test.** `RejectedRecordsTest`.

**Cost.** One more field in files of rejected records, and one rewrite after a discard.
