# L11: a cut is missed if the new leader never had the epoch

**Found by** an independent tester, which was a model.

**How it showed.** After two unclean elections, the leader's log had other records at offsets that were read, and was longer. The stream
skipped them. With a shorter log, the error named too late an offset.

**Cause.** The check looked at where the leader's answer ended, and not at which epoch it was about.

**Fix.** A position that was reached by reading stores where its epoch began. If the leader answers with an older epoch, the logs part there
or earlier, and the error says so. A position that was only chosen may name an epoch with no record, so it is checked as before.

**Test.** `KafkaFailoverTest.aLongerLogThatNeverHadTheEpochThatWasReadIsReportedWhereItParts`.

**Cost.** A few bytes for each partition in a commit. A position from an earlier release has this check only once a record has been read.
