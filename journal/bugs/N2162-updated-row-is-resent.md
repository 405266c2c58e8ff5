# N2162: an erased event comes back if its row had been updated

**Open.** A plain table knows an erased row by a hash of its stored values. An `UPDATE` before the erasure, or a changed `path` or `expr`, makes those differ from
the event's, so the resent event matches no tombstone. Unique tables go by the event's identity instead.

**Not tried.** Keeping the erasure's condition would catch such events, but it holds the erased values in the clear. Hashes of only the columns that the condition read
would also drop later events of the same person, which a request would have to ask for.
