# N2080 to N2082: lost settings, and exports beyond their rights

**N2080.** A `PUT` that left out `retention`, `clusterBy` and `projections` removed all three, with a 200. The guard had tried to tell harmful omissions from
harmless ones, such as a longer retention. Now any setting of a table or a stream that has an effect must be stated, if only as null. A stream's `startAt` has none
once its topic has been read. The audit and three tests had removed a retention by leaving it out, and a fourth a stream's `tasks`.

**N2081.** A tenant could write invented rows to any empty directory of the lake. A default prefix made from its name would be a guess at the lake's layout, so the
token's entry lists directories, and a tenant has none by default. Targets are compared after links are followed. An export's digest of its rights holds only the
directory that it uses, so granting another does not end it.

**N2082.** A router that had never seen an export's token took its own file for late, with no limit. If the router that took the request died, nobody ended the export.
A time limit would guess at how long files take to spread. The request's object already names the session that uploaded it, so the others wait exactly as long as that
session lasts. This replaced the rule for routers that start after the request.

## Left open

- **B22.** A worker that starts after all others were lost has no record of the directory, because a request ends with its job. Keeping the request until a worker confirms
  the clean-up would mend that half, but an erasure waits for requests to go. The delete that arrives late needs a conditional delete, which a directory lacks.
- The console's history can omit early snapshots of a table whose drop was undone before 0.5.0 was finalized. Those undos did not record when the table was created.
