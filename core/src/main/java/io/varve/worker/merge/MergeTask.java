package io.varve.worker.merge;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.Division;
import io.varve.segment.Segment;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerMetrics;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rewrite.Rewriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out one merge in each of some buckets, and commits them all with one command. */
final class MergeTask {
  private static final Logger LOG = LoggerFactory.getLogger(MergeTask.class);

  /** Half the time for which an upload may wait. A quicker merge expires only with its session. */
  private static final Duration SLOW = Duration.ofMinutes(5);

  /**
   * The entries of one bucket that are to become one run, in so many groups of slots.
   *
   * @param urgency grows without bound while it waits, so that every plan comes first in the end
   */
  record Plan(long bucket, List<Entry> inputs, int groups, double urgency) {
    /** A merge of fewer new rows costs little but its fixed price: a new file on every store. */
    private static final int THIN_ROWS = 2_048;

    boolean isThin() {
      List<Entry> fresh = inputs.stream().filter(Entry::fresh).toList();
      return !fresh.isEmpty() && Run.rowsOf(fresh) < THIN_ROWS;
    }

    long weight(Capacity capacity) {
      return capacity.weight(Run.rowsOf(inputs), inputs.size());
    }
  }

  /**
   * How a task ended.
   *
   * @param commit the latest commit that swapped some inputs, or 0
   * @param faulty inputs that it would be no use to try again soon
   * @param contested the buckets that were refused for their own sake, and not for sharing an
   *     object
   */
  record Result(long commit, List<Entry> faulty, List<Long> contested) {}

  private final WorkerContext context;
  private final Duration warmWait;
  private final String table;
  private final TableSchema schema;
  private final long startNanos;
  private final SortedMap<Long, List<Entry>> inputs = new TreeMap<>();
  private final Map<Long, Integer> groups = new HashMap<>();
  private final Set<Long> seen = new HashSet<>();
  private final List<Entry> faulty = new ArrayList<>();
  private final List<StoredSegment> outputs = new ArrayList<>();
  private volatile boolean overtaken;

  /** Takes plans for different buckets. */
  MergeTask(WorkerContext context, Duration warmWait, TableView table, List<Plan> plans) {
    this.context = context;
    this.warmWait = warmWait;
    this.table = table.name();
    schema = table.schema();
    startNanos = context.loop().nanos();
    plans.forEach(plan -> inputs.put(plan.bucket(), plan.inputs()));
    plans.forEach(plan -> groups.put(plan.bucket(), plan.groups()));
  }

  /** {@code whenWritten} runs on the loop, once the task only waits for stores and its commit. */
  CompletableFuture<Result> run(WorkerPool pool, WorkerPool readers, Runnable whenWritten) {
    Rewriter rewriter = Rewriter.merging(context, pool, schema);
    WorkerPool fetches = readers.charging(context.metrics().mergeCpu());
    return new Passes(context, pool, fetches, schema.keyColumn(), takesNewRows())
        .run(
            new InputSplit(List.copyOf(inputs.values()), Slots.ALL),
            (pass, fetched, buffers) ->
                rewriter.rewrite(readable(pass, fetched), buffers, this::collect))
        .thenRunAsync(whenWritten, context.loop())
        .thenCompose(_ -> context.warm(new StoreApi.Warm(table, outputs, takesNewRows()), warmWait))
        .thenCompose(_ -> commit());
  }

  boolean takesNewRows() {
    return inputs.values().stream().flatMap(List::stream).anyMatch(Entry::fresh);
  }

  /** Drops damaged inputs, so that one bad file does not stop a bucket's merges. */
  private List<Rewriter.Input> readable(InputSplit pass, Inputs fetched) {
    checkWanted();
    List<Rewriter.Input> readable = new ArrayList<>();
    for (List<Entry> entries : pass.buckets()) {
      long bucket = Run.bucketOf(schema, entries);
      List<Segment> segments = new ArrayList<>();
      for (Entry entry : entries) {
        if (isUsable(entry, fetched)) {
          segments.add(fetched.get(entry));
        }
      }
      if (!segments.isEmpty()) {
        readable.add(
            new Rewriter.Input(
                segments, new Division(pass.slots(), groups.getOrDefault(bucket, 1))));
      }
    }
    return readable;
  }

  /** An entry's first pass decides. If it goes bad after that, the merge fails. */
  private boolean isUsable(Entry entry, Inputs fetched) {
    VarveException damage = fetched.damageOf(entry);
    if (seen.add(entry.origin()) && damage != null) {
      LOG.error("Merges of table {} skip a segment. {}", table, damage.getMessage());
      faulty.add(entry);
    }
    return !faulty.contains(entry);
  }

  private CompletableFuture<?> collect(List<StoredSegment> pack) {
    WorkerMetrics metrics = context.metrics();
    (takesNewRows() ? metrics.bytesOfAppends() : metrics.bytesOfRuns())
        .increment((double) pack.stream().mapToLong(each -> each.file().length()).sum());
    checkWanted();
    return CompletableFuture.runAsync(() -> outputs.addAll(pack), context.loop());
  }

  /** Stops soon, as {@code CANCELLED}, if replaces have frozen inputs in all of its buckets. */
  void yieldTo(List<ReplaceLock> locks) {
    overtaken |=
        inputs.entrySet().stream()
            .allMatch(bucket ->
                locks.stream()
                    .anyMatch(lock ->
                        lock.table().equals(table)
                            && bucket.getValue().stream()
                                .anyMatch(entry -> lock.hasInInput(bucket.getKey(), entry))));
  }

  private void checkWanted() {
    if (overtaken) {
      throw new VarveException(ErrorCode.CANCELLED, "A replace has taken the merge's inputs");
    }
  }

  private CompletableFuture<Result> commit() {
    inputs.replaceAll(
        (_, entries) -> entries.stream().filter(entry -> !faulty.contains(entry)).toList());
    inputs.values().removeIf(List::isEmpty);
    if (inputs.isEmpty()) {
      return CompletableFuture.completedFuture(new Result(0, faulty, List.of()));
    }
    Map<Long, List<StoredSegment>> byBucket =
        outputs.stream()
            .collect(
                Collectors.groupingBy(
                    output -> schema.segmentGranularity().floor(output.summary().minTime())));
    List<Command.Swap> swaps = new ArrayList<>();
    inputs.forEach((bucket, entries) ->
        swaps.add(
            new Command.Swap(
                bucket,
                entries.stream().map(Entry::key).toList(),
                byBucket.getOrDefault(bucket, List.of()))));
    return context
        .settle(new Command.Merge(context.random().nextLong(), table, swaps), Outcome.Each.class)
        .thenApply(each -> resultOf(each.outcomes()));
  }

  private Result resultOf(List<Outcome> outcomes) {
    if (!outcomes.stream().allMatch(Outcome.Done.class::isInstance)) {
      // They may hold erased rows. The catalog keeps those that a swap has taken.
      List<String> keys = outputs.stream().map(each -> each.file().key()).distinct().toList();
      var _ = context.metadata().submit(new Command.CondemnOrphans(keys));
    }
    long commit = 0;
    List<Long> contested = new ArrayList<>();
    List<List<Entry>> swapped = List.copyOf(inputs.values());
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      if (outcome instanceof Outcome.Done done) {
        commit = Math.max(commit, done.commit());
      } else if (outcome instanceof Outcome.Refused refused
          && refused.reason() == Outcome.Reason.MISMATCH) {
        LOG.error("A merge of table {} was refused, which is a bug: {}", table, refused.message());
        faulty.addAll(swapped.get(i));
      } else if (tookTooLong(outcome)) {
        compactInstead(swapped.get(i));
        faulty.addAll(swapped.get(i));
      } else if (!outcome.equals(Command.Merge.FELL_WITH_ANOTHER)) {
        contested.add(Run.bucketOf(schema, swapped.get(i)));
      }
      WorkerMetrics metrics = context.metrics();
      (outcome instanceof Outcome.Done ? metrics.mergesCommitted() : metrics.mergesRefused())
          .increment();
    }
    return new Result(commit, faulty, contested);
  }

  private boolean tookTooLong(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.EXPIRED
        && context.loop().nanos() - startNanos >= SLOW.toNanos();
  }

  /** Another merge would be as slow. A job stages each output at once, so it has no time limit. */
  private void compactInstead(List<Entry> entries) {
    Interval bucket =
        schema.segmentGranularity().bucketOf(entries.getFirst().stored().summary().minTime());
    LOG.warn(
        "A merge of table {} in {} outlasted its uploads, so a compaction job takes over. If that is common, give the workers more cores.",
        table,
        bucket);
    long request = context.random().nextLong();
    var _ = context.settle(new Command.SubmitJob(request, new JobSpec(table, bucket, null, null)));
  }
}
