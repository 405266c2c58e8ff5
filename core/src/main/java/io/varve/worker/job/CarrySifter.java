package io.varve.worker.job;

import io.varve.base.VarveException;
import io.varve.cluster.api.Probe;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.unique.Prober;
import io.varve.worker.unique.Sieve;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the rows that lose in a job's {@link CarryRounds carry}, and stages what stays. */
final class CarrySifter {
  private static final int SLICES_AN_OUTPUT = 4;
  private static final Duration PROBE_AGAIN_AFTER = Duration.ofMillis(500);

  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private record Judged(Entry entry, Sieve.Verdict verdict) {}

  private final WorkerContext context;
  private final WorkerPool pool;
  private final Prober prober;
  private final JobWork work;
  private final Staging staging;

  /** The spares that earlier rounds have brought back, which later rows lose to. */
  private final List<Entry> revived = new CopyOnWriteArrayList<>();

  CarrySifter(WorkerContext context, Prober prober, JobWork work, Staging staging) {
    this.context = context;
    this.prober = prober;
    this.work = work;
    this.staging = staging;
    pool = context.jobs();
  }

  CompletableFuture<?> requireNoRepeats(TableView table, List<List<Entry>> buckets) {
    return siftWhole(
        table,
        buckets,
        List.of(),
        all -> {
          for (Judged each : all) {
            if (each.verdict.hasLosers()) {
              throw repeated(table.schema(), each.verdict.losingRows().slice(0, 1));
            }
          }
          return CompletableFuture.completedFuture(true);
        });
  }

  private static VarveException repeated(TableSchema schema, BlockView loser) {
    RowBatch row = RowBatch.concat(List.of(loser));
    String identity =
        IntStream.of(schema.identityColumns())
            .filter(i -> i != 0 || !schema.keyed())
            .mapToObj(i ->
                schema.columns().get(i).name()
                    + " "
                    + (i == 0 ? Instant.ofEpochMilli(row.get(0, 0)) : row.value(i, 0)))
            .collect(Collectors.joining(", "));
    return VarveException.badInput(
        "The table is unique, and the query gave more than one row with " + identity);
  }

  /** Leaves only the first row of each identity in some buckets' entries. */
  CompletableFuture<?> dropRepeats(TableView table, List<List<Entry>> buckets) {
    return siftWhole(
        table, buckets, List.of(), all -> stage(table, withLosers(all), _ -> false, _ -> {}));
  }

  /**
   * Takes the identities of some rivals out of some entries.
   *
   * @param spared the entries whose losers an undo may need
   */
  CompletableFuture<?> dropTaken(
      TableView table, List<Entry> entries, List<Entry> others, Predicate<Entry> spared) {
    List<Entry> rivals = near(table, andRevived(others), entries);
    Sieve.Rivals asked =
        identities -> probe(table, identities, rivals).thenApply(Probe.Found::rows);
    return narrow(table, near(table, entries, rivals), rivals)
        .thenCompose(matched ->
            siftInPasses(
                table, matched, asked, all -> stage(table, withLosers(all), spared, _ -> {})));
  }

  /** Brings back the first of some spares for each identity that the table would otherwise lose. */
  CompletableFuture<?> revive(TableView table, List<Entry> spares, List<Entry> staying) {
    Predicate<Judged> hasWinners =
        each -> each.verdict.losers().cardinality() < each.verdict.segment().rows();
    return siftWhole(
        table,
        List.copyOf(byBucket(table, spares).values()),
        andRevived(staying),
        all ->
            stage(
                table,
                all.stream().filter(hasWinners).toList(),
                _ -> false,
                segment -> revived.add(new Entry(0, 0, Entry.Source.SEAL, 0, segment, 0, 0))));
  }

  /** Reads some entries' files, and gives the entries whose files are lost. */
  CompletableFuture<List<Entry>> findLost(TableView table, List<Entry> entries) {
    List<Entry> lost = new CopyOnWriteArrayList<>();
    return passes()
        .run(
            new InputSplit(List.copyOf(byBucket(table, entries).values()), Slots.ALL),
            (pass, fetched, _) ->
                CompletableFuture.completedFuture(
                    lost.addAll(pass.entries().stream().filter(fetched::isLost).toList())))
        .thenApply(_ -> lost);
  }

  /** Takes some entries out of the output, whole. */
  CompletableFuture<?> drop(TableView table, List<Entry> entries) {
    List<Command.Sift> sifts = new ArrayList<>();
    for (Entry entry : entries) {
      long bucket = Run.bucketOf(table.schema(), List.of(entry));
      sifts.add(new Command.Sift(entry.key(), new Command.Sifted(bucket, List.of(), List.of())));
    }
    return staging.stage(List.of(), part -> new Command.StageCarry(work.lock(), part, sifts));
  }

  private List<Entry> andRevived(List<Entry> entries) {
    return Stream.concat(entries.stream(), revived.stream()).toList();
  }

  /** The entries in the buckets of some others. */
  private static List<Entry> near(TableView table, List<Entry> entries, List<Entry> others) {
    Map<Long, List<Entry>> all = byBucket(table, entries);
    all.keySet().retainAll(byBucket(table, others).keySet());
    return all.values().stream().flatMap(List::stream).toList();
  }

  /**
   * The entries that may have a rival's identity. If the rivals are fewer, it looks those up in the
   * entries, so that the work follows the smaller side.
   */
  private CompletableFuture<List<Entry>> narrow(
      TableView table, List<Entry> entries, List<Entry> rivals) {
    if (Run.rowsOf(entries) <= 2 * Run.rowsOf(rivals)) {
      return CompletableFuture.completedFuture(entries);
    }
    Set<Integer> matched = new ConcurrentSkipListSet<>();
    Sieve.Rivals reversed =
        identities ->
            probe(table, identities, entries)
                .thenApply(found -> {
                  found.files().stream().forEach(matched::add);
                  return new BitSet();
                });
    return siftInPasses(table, rivals, reversed, CompletableFuture::completedFuture)
        .thenApply(_ -> matched.stream().map(entries::get).toList());
  }

  /** For entries that have no identity in common, and so need not be at hand together. */
  private CompletableFuture<?> siftInPasses(
      TableView table,
      List<Entry> entries,
      Sieve.Rivals rivals,
      Function<List<Judged>, CompletableFuture<?>> then) {
    var split = new InputSplit(List.copyOf(byBucket(table, entries).values()), Slots.ALL);
    return passes().run(split, step(table, rivals, then));
  }

  private CompletableFuture<?> siftWhole(
      TableView table,
      List<List<Entry>> buckets,
      List<Entry> rivals,
      Function<List<Judged>, CompletableFuture<?>> then) {
    Capacity capacity = context.capacity();
    Passes.Step step =
        step(
            table,
            identities -> probe(table, identities, rivals).thenApply(Probe.Found::rows),
            then);
    long most = (long) pool.width() * capacity.outputRows(table.schema());
    return WorkerPool.inTurn(
        BinPacking.of(buckets, each -> capacity.weight(Run.rowsOf(each), each.size()), most),
        some -> passes().runInOne(new InputSplit(some, Slots.ALL), step));
  }

  private Passes passes() {
    return new Passes(context, pool, context.fetches(), -1, false);
  }

  private Passes.Step step(
      TableView table, Sieve.Rivals rivals, Function<List<Judged>, CompletableFuture<?>> then) {
    int rows = Math.ceilDiv(context.capacity().outputRows(table.schema()), SLICES_AN_OUTPUT);
    // Each thread reads another slice while stores search for its last.
    var sieve = new Sieve(context, pool, table.schema(), rows, 2 * pool.width());
    return (pass, fetched, _) -> {
      List<Entry> entries = pass.entries();
      return sieve
          .sift(entries.stream().map(fetched::get).toList(), rivals)
          .thenComposeAsync(
              verdicts ->
                  then.apply(
                      IntStream.range(0, entries.size())
                          .mapToObj(i -> new Judged(entries.get(i), verdicts.get(i)))
                          .toList()),
              pool.executor());
    };
  }

  /** It waits for stores, since a new attempt would have to make its whole output again. */
  private CompletableFuture<Probe.Found> probe(
      TableView table, RowBatch identities, List<Entry> files) {
    work.checkLock();
    Executor later =
        task -> context.loop().schedule(PROBE_AGAIN_AFTER, () -> pool.executor().execute(task));
    return prober
        .find(table, identities, files, PATIENCE)
        .exceptionallyCompose(failure ->
            WorkerContext.isPassing(VarveException.of(failure).code())
                ? CompletableFuture.completedFuture(true)
                    .thenComposeAsync(_ -> probe(table, identities, files), later)
                : CompletableFuture.failedFuture(failure));
  }

  private static List<Judged> withLosers(List<Judged> all) {
    return all.stream().filter(each -> each.verdict.hasLosers()).toList();
  }

  private CompletableFuture<?> stage(
      TableView table,
      List<Judged> changed,
      Predicate<Entry> spared,
      Consumer<StoredSegment> winners) {
    Capacity capacity = context.capacity();
    return pool.pipe(
        BinPacking.of(
            changed,
            each -> capacity.weight(Run.rowsOf(each.entry), 2),
            capacity.packRows(table.schema())),
        group -> pool.supply(() -> write(table.schema(), group, spared)),
        sifts -> {
          List<StoredSegment> kept =
              sifts.stream().flatMap(sift -> sift.rows().winners().stream()).toList();
          kept.forEach(winners);
          return staging.stage(kept, part -> new Command.StageCarry(work.lock(), part, sifts));
        });
  }

  private List<Command.Sift> write(
      TableSchema schema, List<Judged> group, Predicate<Entry> spared) {
    List<List<StoredSegment>> winners = write(schema, group, _ -> true, Sieve.Verdict::winningRows);
    List<List<StoredSegment>> spares = write(schema, group, spared, Sieve.Verdict::losingRows);
    return IntStream.range(0, group.size())
        .mapToObj(i -> {
          Entry input = group.get(i).entry;
          long bucket = Run.bucketOf(schema, List.of(input));
          return new Command.Sift(
              input.key(), new Command.Sifted(bucket, winners.get(i), spares.get(i)));
        })
        .toList();
  }

  /** Uploads some rows of each wanted entry, and gives the segments of each in turn. */
  private List<List<StoredSegment>> write(
      TableSchema schema,
      List<Judged> group,
      Predicate<Entry> wanted,
      Function<Sieve.Verdict, BlockView> part) {
    Packer packer = new Packer(context);
    int[] starts = new int[group.size() + 1];
    for (int i = 0; i < group.size(); i++) {
      BlockView rows = part.apply(group.get(i).verdict);
      if (rows.rows() > 0 && wanted.test(group.get(i).entry)) {
        packer.write(schema, List.of(rows), 0);
      }
      starts[i + 1] = packer.segments();
    }
    List<StoredSegment> all = packer.finish();
    return IntStream.range(0, group.size())
        .mapToObj(i -> List.copyOf(all.subList(starts[i], starts[i + 1])))
        .toList();
  }

  private static Map<Long, List<Entry>> byBucket(TableView table, List<Entry> entries) {
    return entries.stream()
        .collect(
            Collectors.groupingBy(
                entry -> Run.bucketOf(table.schema(), List.of(entry)),
                TreeMap::new,
                Collectors.toList()));
  }
}
