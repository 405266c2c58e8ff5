package io.varve.worker.job;

import io.varve.base.Futures;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.plan.Params;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.SegmentSummary;
import io.varve.segment.column.BlockView;
import io.varve.timeline.Archives;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.InputSplitter;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rewrite.ReplaceWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a DELETE or an UPDATE. It searches each segment that the filter allows, on every
 * thread, and rewrites only those with a matching row, each by itself.
 */
final class SegmentEditor {
  /** Takes an edit whose outputs are uploaded, on any thread. Its failure stops the job. */
  interface Sink {
    CompletableFuture<?> take(Command.Edit edit);
  }

  private static final long GROUP_BYTES = 256 << 10;
  private static final int GROUP_SEGMENTS = 16;

  private final WorkerContext context;
  private final TableView table;
  private final TableSchema schema;
  private final CompiledSelect matches;
  private final Params params;
  private final RowMapping mapping;
  private final @Nullable TombstoneCollector tombstones;
  private final Limits limits;
  private final OldCarries carries;
  private final Set<Long> rewritten = ConcurrentHashMap.newKeySet();

  SegmentEditor(
      WorkerContext context,
      TableView table,
      ReplacePlan.EditStages plan,
      OldCarries carries,
      boolean leavesTombstones,
      BooleanSupplier cancelled) {
    this.carries = carries;
    this.context = context;
    this.table = table;
    schema = table.schema();
    PlannedQuery counting = plan.matches();
    matches = counting.first();
    params = counting.params();
    mapping =
        new RowMapping(plan.rewrite().stages().getFirst(), schema.types(), plan.rewrite().params());
    var collector = leavesTombstones ? new TombstoneCollector(table, plan, mapping) : null;
    tombstones = collector != null && collector.changesRows() ? collector : null;
    limits = context.capacity().threadLimits(cancelled);
  }

  /** For the commit, once it has run. Only an erasure {@code acceptsLoss}. */
  Tombstones.@Nullable Left tombstones(boolean acceptsLoss) {
    Tombstones.Left left = tombstones == null ? null : tombstones.finish(acceptsLoss);
    return left == null && acceptsLoss ? new Tombstones.Left(List.of(), 0, true) : left;
  }

  long rowsToSearch() {
    return candidates().rowsRead();
  }

  /**
   * @param erase whether to move every other segment out of the objects that hold hidden rows
   */
  CompletableFuture<Void> run(boolean erase, Sink sink) {
    CompletableFuture<Void> edited = rewrite(candidates(), this::hasMatch, sink);
    return erase
        ? edited
            .thenCompose(_ -> context.jobs().supply(this::besideHiddenRows))
            .thenCompose(neighbours -> rewrite(neighbours, _ -> true, sink))
        : edited;
  }

  /**
   * Gives tombstones to the matching rows that corrections or retention took, since an erasure
   * destroys those too. Call it once it has run.
   *
   * @param name the table's present one
   */
  CompletableFuture<Void> searchHistory(String name) {
    Set<Long> searched = ConcurrentHashMap.newKeySet();
    candidates().entries().forEach(entry -> searched.add(entry.origin()));
    return tombstones == null
        ? CompletableFuture.completedFuture(null)
        : searchHistory(new HiddenRows.After(name, 0), searched, tombstones);
  }

  private CompletableFuture<Void> searchHistory(
      HiddenRows.After after, Set<Long> searched, TombstoneCollector into) {
    return context
        .metadata()
        .hiddenRows(after)
        .thenComposeAsync(
            hidden ->
                hidden.commit() == 0
                    ? CompletableFuture.completedFuture(null)
                    : search(
                            select(
                                hidden.buckets(), mayMatch().and(it -> searched.add(it.origin()))),
                            into)
                        .thenCompose(_ ->
                            searchHistory(
                                new HiddenRows.After(after.table(), hidden.commit()),
                                searched,
                                into)),
            context.jobs().executor());
  }

  private CompletableFuture<Void> search(InputSplit piece, TombstoneCollector into) {
    WorkerPool pool = context.jobs();
    return new Passes(context, pool, context.fetches(), -1, false)
        .run(
            piece,
            (pass, fetched, _) ->
                pool.pipe(
                    inGroups(pass.entries()),
                    group ->
                        pool.supply(() ->
                            group.stream().map(fetched::get).filter(this::mayHaveMatch).toList()),
                    found ->
                        pool.supply(() -> {
                          found.forEach(it -> into.addHidden(bucketOf(it), it.raw(), limits));
                          return found;
                        })));
  }

  private boolean mayHaveMatch(Segment hidden) {
    try {
      return hasMatch(hidden);
    } catch (VarveException failure) {
      if (!failure.code().isOfValues()) {
        throw failure;
      }
      return true;
    }
  }

  private Interval bucketOf(Segment segment) {
    return schema.segmentGranularity().bucketOf(segment.minTime());
  }

  private InputSplit candidates() {
    Interval times = matches.timeRange(params);
    Archives.requireRowsIn(table, times);
    return select(table.buckets(times), mayMatch());
  }

  private Predicate<Entry> mayMatch() {
    Interval times = matches.timeRange(params);
    int key = schema.keyColumn();
    long slots = matches.keyFilter(params, key).slotsToRead();
    return entry -> {
      SegmentSummary summary = entry.stored().summary();
      return summary.maxTime() >= times.start()
          && summary.minTime() < times.end()
          && (InputSplitter.slotsOf(entry, key) & slots) != 0;
    };
  }

  /** Whatever else is in their objects may be an earlier copy of the erased rows. */
  private InputSplit besideHiddenRows() {
    InputSplit kept = select(table.buckets(), entry -> !rewritten.contains(entry.origin()));
    Map<String, Long> otherBytes = new HashMap<>();
    context
        .objects()
        .list(ObjectKeys.PREFIX)
        .forEach(object -> otherBytes.put(object.key(), object.size()));
    for (Entry entry : kept.entries()) {
      FileRef file = entry.stored().file();
      otherBytes.merge(file.key(), -file.length(), Long::sum);
    }
    return select(
        table.buckets(),
        entry ->
            !rewritten.contains(entry.origin())
                && otherBytes.getOrDefault(entry.stored().file().key(), 0L) != 0);
  }

  private static InputSplit select(List<Bucket> buckets, Predicate<Entry> wanted) {
    return new InputSplit(
        buckets.stream()
            .map(bucket -> bucket.committed().stream().filter(wanted).toList())
            .filter(bucket -> !bucket.isEmpty())
            .toList(),
        Slots.ALL);
  }

  private CompletableFuture<Void> rewrite(InputSplit piece, Predicate<Segment> changes, Sink sink) {
    WorkerPool pool = context.jobs();
    return new Passes(context, pool, context.fetches(), -1, false)
        .run(
            piece,
            (pass, fetched, _) ->
                pool.pipe(
                    inGroups(pass.entries()),
                    group -> pool.supply(() -> rewrite(group, fetched, changes)),
                    edits -> Futures.allOf(edits.stream().map(sink::take).toList())));
  }

  /** Small segments share an upload, which for each of them would take longer than the edit. */
  private static List<List<Entry>> inGroups(List<Entry> entries) {
    List<List<Entry>> groups = new ArrayList<>();
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.stored().file().length();
      if (groups.isEmpty() || bytes > GROUP_BYTES || groups.getLast().size() == GROUP_SEGMENTS) {
        groups.add(new ArrayList<>());
        bytes = entry.stored().file().length();
      }
      groups.getLast().add(entry);
    }
    return groups;
  }

  /** A row that came after an erasure may look like an erased one, and is left alone. */
  private void map(BlockView input, ReplaceWriter result) {
    ErasedRows erased = ErasedRows.of(table);
    var overwritten = new AtomicLong();
    mapping.run(
        List.of(input),
        limits,
        (rows, bytes) -> {
          overwritten.addAndGet(erased.countOverwritten(rows));
          result.add(rows, bytes);
        });
    if (overwritten.get() > 0 && overwritten.get() > erased.countOverwritten(input)) {
      throw VarveException.badInput(
          "The statement would put back values that a final UPDATE has erased. Erase them from what it reads too, or DELETE the table's /tombstones");
    }
  }

  private boolean hasMatch(Segment segment) {
    limits.checkWanted();
    Scan scan = matches.open(params, limits);
    scan.add(segment);
    return scan.finish().get(0, 0) > 0;
  }

  private List<Command.Edit> rewrite(
      List<Entry> group, Inputs fetched, Predicate<Segment> changes) {
    record Outputs(long bucket, Entry input, int from, int to) {}
    List<Outputs> all = new ArrayList<>();
    Packer packer = new Packer(context);
    for (Entry entry : group) {
      Segment segment = fetched.get(entry);
      if (changes.test(segment)) {
        int from = packer.segments();
        Interval bucket = bucketOf(segment);
        ReplaceWriter result =
            new ReplaceWriter(schema, bucket, context.capacity().heldBytes(), packer);
        map(BlockView.of(segment.raw(), schema.types()), result);
        result.flush();
        if (tombstones != null) {
          tombstones.add(bucket, segment.raw(), limits);
        }
        carries.add(entry, segment.raw());
        rewritten.add(entry.origin());
        all.add(new Outputs(bucket.start(), entry, from, packer.segments()));
      }
    }
    List<StoredSegment> uploaded = packer.finish();
    return all.stream()
        .map(it ->
            new Command.Edit(
                it.bucket, it.input.key(), List.copyOf(uploaded.subList(it.from, it.to))))
        .toList();
  }
}
