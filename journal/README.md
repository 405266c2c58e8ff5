# The journal

Each entry records one decision: the problem, the options tried with their figures, and what went wrong. Entries describe the code of their
day, and stay when a design is replaced. The [manual](../README.md#manual) describes the present.

## Start here

- [The job, the target and the baseline](job-and-target.md)
- [Where the time goes](where-the-time-goes.md)
- [An upgrade copies nothing](upgrades.md)
- [The catalog's state is immutable, and deltas are differences](catalog-state.md)
- [400 days of entries, packed](four-hundred-days.md)
- [Object storage witnesses the metadata log](witness.md)
- [Stores whose work follows change](epochs.md)
- [Admission: credits at the router, one fair queue at the store](admission.md)
- [Admission by pace and slack](pace-and-slack.md)
- [One brake in each router](brake.md)
- [One thread had half of a store's scans](one-hot-thread.md)
- [One watermark that ages by itself](watermark.md)
- [Layouts that a store chooses](chosen-layouts.md), and [deriving less after a rewrite](deriving-less.md)

## Bugs

[bugs/](bugs) has one entry for each bug that was worked on after 0.2.0. An id's letter gives its kind: L lost data, W a wrong answer, E erasure or access, C a crash or hang,
and B another broken promise. K was known at the release, and N was found while the others were fixed.

- [What the fixes cost](cost-of-fixes.md)
- [What each tester found after 0.6.0](finds-after-0.6.md)
- [One rule for every request id](request-ids.md)
- [One memory of files](one-memory-of-files.md)
- [The fates of a table's facts](fates-of-a-tables-facts.md)
- [What stored SQL means](meaning-of-stored-sql.md)
- [Tombstones that doubt](tombstones-that-doubt.md)
- [The planner types parameters](typing-parameters.md)
- [Readings and instants](readings-and-instants.md)
- [Where an offset is not enough: unclean elections and open transactions](kafkas-elections-and-transactions.md)
- [Merges in turn, and a bound on what waits](merges-in-turn.md)
- [A share of each budget for each caller](shares-of-budgets.md)
- [A failover that fails safe](failing-safe.md)

## Metadata

- [A column's id is its position](column-ids.md)
- [Views go by ids, and a rename exchanges two names](views-and-ddl.md)
- [Dimension tables, edits with a source, and forms from other dialects](dimension-tables.md)
- [Dimension tables, joins and the new forms, tried by a user](new-sql-tried.md)
- [The console, from an empty cluster to a chart](console-first-table.md)
- [Views and DDL, tried by someone who did not write them](views-and-ddl-tested.md)
- [Testing changes of columns from outside](column-changes-tested.md)
- [The commit holds each file's checksum](committed-checksums.md)
- [Deciding that a file is dead](file-references.md)
- [Duplicates that were not, and a catalog without bounds](catalog-bounds.md)
- [Versioning the catalog's rules](versioned-rules.md)
- [Elections, leases and restarts](metadata-timing.md)
- [What held commits up at 1,500,000 segments](commit-stalls.md)
- [A node must prove that it shares the cluster's storage](cluster-identity.md)
- [Retention does not believe a jump of the clock](retention-clock.md)
- [Undo, snapshots and edits](undo.md)
- [Closing a month](closing-a-month.md)

## Ingestion

- [Where live rows are scanned](live-rows.md)
- [Sightings ask for the log's end, and do not read it off fetches](sightings.md)
- [An independent test of backlogs and of closing a month](testing-backlogs-and-months.md)
- [An independent test of ages, marks and the upgrade from 0.5.0](testing-ages.md)
- [Reading under Kafka's quotas](kafka-quotas.md)
- [A reset knows what the table has](resets.md)
- [Rejected records wait for a decision](rejects-stay.md)
- [The cut in the log](cut-in-the-log.md)
- [What a commit does to its segment](frequent-commits.md)
- [How often a writer wakes](writer-pacing.md)
- [What a row costs its writer](row-cost.md)
- [Why a cold writer was slow](cold-writers.md)
- [How many tasks read a stream, and how they hand over](tasks.md)
- [What one task can read](broad-tasks.md)
- [Pushing live rows](pushed-rows.md)
- [When stores cannot keep up with writers](back-pressure.md)
- [A backlog skips the live stage](backlogs-as-files.md)
- [Slowing pushes down for stores](push-throttle.md)
- [Pushes with a few rows in many hours](scattered-pushes.md)
- [Reading Kafka without its consumer](kafka-topic-identity.md)
- [Avro, Protobuf, paths and required columns](stream-formats.md)
- [Keeping every rejected record](rejected-records.md)
- [Reading users' files](reading-input.md)
- [Who decodes Parquet](parquet-reader.md)
- [What input says about itself](what-input-declares.md)
- [What a test of the input found](input-tested.md)
- [Loading files fast](loading-files.md)
- [A JDBC driver of our own](jdbc-driver.md)
- [Exporting any number of rows exactly](export.md)
- [Backfills and exports as jobs on the lake](lake-jobs.md)
- [The speed of backfills and exports](lake-speed.md)
- [One cut for every backfill](one-cut.md)
- [Testing the cut from outside](testing-the-cut.md)
- [Unique tables](unique-tables.md)
- [Taking back a unique table's unsealed appends](taking-appends-back.md)
- [JSON, arrays and derived columns](json-arrays-and-transforms.md)
- [Events, or rows that come back](events-or-stored-rows.md)
- [Which field is this column?](fields-and-columns.md)
- [Reach, frequency and overlap](reach-and-frequency.md)
- [Cuts that name transactions](cuts-that-name-transactions.md)
- [A backlog on short cores](backlogs-give-way.md)

## Storage and rewrites

- [The segment format](segment-format.md)
- [Keeping damaged bytes out of answers](checked-pages.md)
- [Object storage: a directory and S3 under one contract](object-storage.md)
- [Slow storage, and one node without it](storage-trouble.md)
- [A copy of storage must not call its original](copies-of-storage.md)
- [A standby that a paused follower cannot harm](standby.md)
- [Throttled storage](throttled-storage.md)
- [A session's silence outlasts elections](session-silence.md)
- [When to merge](merge-policy.md)
- [Merges under a lock, and at a pace](merge-pace.md)
- [Background work on many even keys](background-work.md)
- [Rewriting a big hour](big-rewrites.md)
- [Compacting a bulk load](bulk-loads.md)
- [Grouping a full hour](grouping-a-full-hour.md)
- [Why a big rewrite delayed fresh rows](rewrites-and-fresh-rows.md)
- [When the only worker is down](stand-in.md)
- [Fewer rewrites of young rows](fewer-rewrites.md)
- [Loading before the commit](loading-before-the-commit.md)
- [What a copy lacks](what-a-copy-lacks.md)

## SQL

- [The Postgres protocol](postgres-protocol.md)
- [Long lists of keys](long-lists.md)
- [Trying the Postgres protocol and the console](trying-postgres-and-the-console.md)
- [Calcite parses shapes, never values](plan-cache.md)
- [A query's parts run while it is being bound](compound-queries.md), and later [SQL is planned into operators](operator-plans.md)
- [Large joins, ASOF and EXISTS share one hash join](large-joins.md)
- [Comparisons between types are exact or refused](exact-comparisons.md)
- [Exactness is a matter of type](exact-numbers.md)
- [A result is whole before it is sent](whole-results.md)
- [The query log is two rings in each router's memory](query-log.md)
- [A statement over Postgres means what it does there](postgres-meanings.md)

## Scans

- [Making scans fast](scan-speed.md)
- [Making the heavy queries cheaper](heavy-scans.md)
- [Wide scans against DuckDB](wide-scans.md)
- [Large groupings on many threads](many-groups.md)
- [Choosing projections by cuts in time](projection-choice.md)
- [Rollups for fresh rows, and grouping without hashing or decoding](fresh-rollups.md)
- [The ragged minute of a full hour](ragged-minute.md)
- [Caching partial results in stores](result-cache.md)
- [Stored rollups](stored-rollups.md)
- [Rollups that outlive their rows](archives.md)
- [Trying archives, closed periods and the standby](trying-archives-and-the-standby.md)
- [Thin hours, and choosing rollups by cost](thin-hours.md)
- [Queries without the key](queries-without-the-key.md)
- [What a dashboard query costs, and what limits their rate](cpu-a-query.md)
- [Which queries are the slowest 1% at real density](slowest-queries.md)
- [A query over many young files and blocks](young-sources.md)

## Serving under load

- [One gate in each store](gate.md)
- [A scan is admitted once, and short ones stay on their I/O thread](admit-once.md)
- [Credit from answers, in place of the brake](credit.md)
- [Riding out a cold start](riding-out-a-cold-start.md)
- [One ledger of memory in each node](memory-ledger.md)
- [A store's cache, when the data does not fit](store-cache.md)
- [Reading segments by the page](range-reads.md)
- [Why a month did not fit, and what its cache keeps now](month-cache.md)
- [Fetching without threads](fetching-without-threads.md)
- [Pages in frames that are reused](page-frames.md)
- [What a cache owes to queries, long scans and its disk](cache-under-floods.md)
- [Old weeks are read from rows that are kept by key](old-weeks.md)
- [Which store holds which rows](placement.md)
- [A table on only the stores that it needs](table-widths.md)
- [Widths that stay put](steady-widths.md)
- [Lanes and the logged cut on separate machines](lanes-on-machines.md)
- [Placement by weight, and keys that several stores share](split-keys.md)
- [Zones](zones.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A month of one hour](month-benchmark.md)
- [Overload: refuse early, and keep a busy store from looking dead](overload.md)
- [A slow store must not be asked for more](slow-stores.md)
- [Why losing a store at peak load was an outage](losing-a-store.md)
- [The new serving layer on 32 machines](wide-queries.md)
- [Sharing a cut among queries](shared-cuts.md)
- [When an answer is marked partial](age-of-live-rows.md)
- [Three million events and 15,000 queries a second](the-target-on-machines.md)
- [Bottlenecks on several machines](scaling-out.md)
- [Bounding what queries and replies hold](memory-bounds.md)
- [Work that fills a heap is not handed on for ever](suspects.md)
- [The tail was spent waiting for a core](waiting-for-a-core.md)
- [The first seconds under load](cold-starts.md)
- [Keeping compiled code](keeping-compiled-code.md)
- [A store's first queries](first-queries.md)
- [Why the first burst of old weeks slowed the last day](first-burst.md)
- [One width for a load, and no move after it](one-width-for-a-load.md)

## Running it

- [HTTP and RPC on shared event loops](transport.md)
- [One key between nodes, tokens for clients](credentials.md)
- [Tenants](tenants.md)
- [Caveats that were faults](closing-caveats.md)
- [The console draws from a bounded picture](console.md)
- [Starting hundreds of JVMs, and the profiles](launcher.md)
- [The whole suite in under ten minutes](quick-ci.md)
- [Cores for fault tests, and spare time for the simulation](steady-ci.md)
- [300 processes on 32 cores](hundreds-of-processes.md)
- [What an idle cluster spends](idle-cost.md)
- [A zone that starts beside the others](gentle-starts.md)
- [Streams wait after a promotion that may lack commits](holding-streams.md)

## Testing

- [A simulation of the real classes](simulation.md)
- [Chaos on real processes](chaos.md)
- [An audit that shares nothing with the product](the-audit.md)
- [The release check of 0.6.0](release-check-0.6.md)
- [Review of changed tests](review-of-changed-tests.md)
- [Review of the tests that changed with admission, warm-up and backlogs](review-of-tests-for-serving.md)
- [Review of the tests of ages, cuts and credits](review-of-tests-for-ages.md)
- [Checking every answer of a benchmark](checker.md)
- [Checking answers as they come](checking-answers-as-they-come.md)
- [Benchmarks for large clusters, backlogs and cold data](benchmarks-at-scale.md)
- [The large variants at full size](large-runs.md)
- [Random SQL is compared with DuckDB](sql-oracle.md)
- [Testing the planner from outside](testing-the-plan.md)
- [Testing kept rows and range reads from outside](testing-old-data.md)
- [Workloads that the release fails](hard-workloads.md)
- [Every workload at full size](at-full-size.md)
- [The gate and the brake, beside the release](overload-figures.md)
- [Repairs to the brake](brake-repairs.md)
- [What a warm-up compiles](warm-up-flags.md)
- [Warming up on real traffic](warming-on-traffic.md)
- [Trying the warm-up and admission](trying-warm-up-and-admission.md)
- [Backlogs and floods of rows, beside many queries](gradual-backlogs.md)
- [The first seconds of a flood, and of a router](flood-onset.md)
- [What a query costs, and a flag that slowed decoding](inlining.md)
- [Splitting packages, and halving the manual](packages-and-manual.md)
- [A manual that teaches](manual-that-teaches.md)
- [Assumptions about Kafka, Ratis and S3](assumptions.md)
- [Following the manual as a new user](first-use.md)
- [A table remembers its files](taken-files.md)
- [An erasure that lasts](tombstones.md)
- [Trying the safe defaults](trying-the-defaults.md)

## Past figures

- [The figures of the first release](release-figures.md)
- [Figures of the releases up to 0.5.0](earlier-figures.md)
- [The figures of 0.6.0](figures-of-0.6.md)
- [The first release on several machines](release-on-machines.md)
- [The metadata service, measured](metadata-figures.md)
- [Single parts, measured](part-figures.md)
- [The thresholds, in one place](thresholds.md)
