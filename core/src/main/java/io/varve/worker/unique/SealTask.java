package io.varve.worker.unique;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.VarveException;
import io.varve.cluster.api.Probe;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Grouping;
import io.varve.worker.env.Run;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Seals the oldest appends of one table's inbox, as one timeline shows them. */
final class SealTask {
  private static final Logger LOG = LoggerFactory.getLogger(SealTask.class);

  /**
   * Slices are small, so that a second's rows are spread over several threads and stores. They
   * mostly wait for stores, so all of an output's are under way at once.
   */
  static final int SLICES_AN_OUTPUT = 16;

  /** A store that is this slow would soon make rows late. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final WorkerPool pool;
  private final Prober prober;
  private final Timeline timeline;
  private final TableView table;
  private final TableSchema schema;
  private final SealPlan plan;
  private final List<Entry> inputs;

  SealTask(
      WorkerContext context,
      WorkerPool pool,
      Prober prober,
      Timeline timeline,
      TableView table,
      SealPlan plan) {
    this.context = context;
    this.pool = pool;
    this.prober = prober;
    this.timeline = timeline;
    this.table = table;
    schema = table.schema();
    this.plan = plan;
    inputs = plan.inputs();
  }

  CompletableFuture<Outcome> run() {
    List<CompletableFuture<Outcome>> steps = new ArrayList<>();
    plan.refusals.forEach(refusal -> steps.add(context.settle(refusal)));
    if (!inputs.isEmpty()) {
      steps.add(fetchAndSeal());
    }
    return lastOf(steps);
  }

  private CompletableFuture<Outcome> fetchAndSeal() {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    return new Passes(context, pool, context.fetches(), -1, true)
        .runInOne(
            new InputSplit(List.of(inputs), Slots.ALL),
            (_, fetched, _) -> seal(fetched).thenAccept(outcome::complete))
        .thenCompose(_ -> outcome);
  }

  private CompletableFuture<Outcome> seal(Inputs fetched) {
    List<Entry> lostAside =
        (plan.reopened().isEmpty() ? plan.merged : inputs)
            .stream().filter(fetched::isLost).toList();
    if (!lostAside.isEmpty()) {
      return CompletableFuture.completedFuture(lostAside)
          .thenComposeAsync(this::keepClosed, context.loop());
    }
    for (Entry input : inputs) {
      VarveException damage = fetched.damageOf(input);
      if (damage != null && fetched.isLost(input)) {
        LOG.error(
            "Table {} takes back rows that it had not sealed. {}",
            table.name(),
            damage.getMessage());
        return context.settle(new Command.DiscardAppend(table.name(), input.origin()));
      }
    }
    List<Entry> visible = plan.probed();
    int sliceRows = Math.ceilDiv(context.capacity().outputRows(schema), SLICES_AN_OUTPUT);
    return new Sieve(context, pool, schema, sliceRows, Math.max(SLICES_AN_OUTPUT, 2 * pool.width()))
        .sift(
            inputs.stream().map(fetched::get).toList(),
            identities ->
                prober.find(table, identities, visible, PATIENCE).thenApply(Probe.Found::rows))
        .thenComposeAsync(
            verdicts ->
                write(verdicts).thenComposeAsync(rows -> commit(verdicts, rows), context.loop()),
            pool.executor());
  }

  /**
   * An object with a repeat or with rows that are set aside is not kept, since an erasure could not
   * find that copy.
   */
  private CompletableFuture<List<Command.Sifted>> write(List<Sieve.Verdict> verdicts) {
    SortedMap<Long, SortedMap<Long, List<Sieve.Verdict>>> byBucket = new TreeMap<>();
    Map<Long, List<Entry>> entries = inputs.stream().collect(Collectors.groupingBy(plan::bucketOf));
    List<Long> sides = plan.sides();
    for (int i = 0; i < inputs.size(); i++) {
      byBucket
          .computeIfAbsent(plan.bucketOf(inputs.get(i)), _ -> new TreeMap<>())
          .computeIfAbsent(sides.get(i), _ -> new ArrayList<>())
          .add(verdicts.get(i));
    }
    if (plan.closed.isEmpty() && verdicts.stream().noneMatch(Sieve.Verdict::hasLosers)) {
      byBucket.keySet().removeIf(start -> entries.getOrDefault(start, List.of()).size() == 1);
    }
    Team team = Team.forMerges(timeline, context.session().id());
    var grouping = new Grouping(schema, table.width(), context.capacity(), team);
    var writer = new SealWriter(context, pool, schema);
    byBucket.forEach((start, own) -> {
      if (plan.closed.containsKey(start)) {
        writer.setAside(start, own.values().stream().flatMap(List::stream).toList());
        return;
      }
      Bucket bucket = Objects.requireNonNullElse(table.bucket(start), Bucket.empty(start, 0));
      int groups = grouping.groupsFor(entries.getOrDefault(start, List.of()), bucket.committed());
      boolean spared = new BackfillCuts(table).needSpares(start);
      own.forEach((side, rows) -> writer.add(start, side, rows, groups, spared));
    });
    return writer.write();
  }

  private CompletableFuture<Outcome> keepClosed(List<Entry> lostAside) {
    lostAside.forEach(plan.lostFiles::add);
    if (plan.reopened().isEmpty()) {
      // Their bucket is closed anyway, and they may be back by the time that it opens.
      return CompletableFuture.completedFuture(new Outcome.Done(timeline.commit()));
    }
    return lastOf(
        lostAside.stream()
            .map(each -> context.settle(new Command.DiscardAppend(table.name(), each.origin())))
            .toList());
  }

  private static CompletableFuture<Outcome> lastOf(List<CompletableFuture<Outcome>> steps) {
    return Futures.allOf(steps).thenCompose(_ -> steps.getLast());
  }

  private CompletableFuture<Outcome> commit(
      List<Sieve.Verdict> verdicts, List<Command.Sifted> rows) {
    List<Long> repeated = new ArrayList<>();
    int from = 0;
    int to = plan.merged.size();
    long amongMerged = losersIn(verdicts.subList(from, to));
    for (Inbox.Append append : plan.appends) {
      from = to;
      to += append.entries().size();
      long earlier = append.read() == null ? 0 : amongMerged;
      amongMerged -= earlier;
      repeated.add(earlier + losersIn(verdicts.subList(from, to)));
    }
    var seal =
        new Command.Seal(
            context.random().nextLong(),
            table.name(),
            timeline.commit(),
            plan.appends.getLast().commit(),
            repeated,
            rows,
            plan.closed.isEmpty() ? null : List.copyOf(plan.closed.values()),
            plan.reopened().isEmpty() ? null : plan.reopened());
    List<Entry> checked =
        inputs.stream().filter(each -> !plan.closed.containsKey(plan.bucketOf(each))).toList();
    return context
        .settle(seal)
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Done) {
            context.metrics().rowsSealed().increment((double) Run.rowsOf(checked));
            repeated.forEach(count -> context.metrics().rowsRepeated().increment((double) count));
          } else {
            condemn(context, rows);
          }
          return outcome;
        })
        .exceptionallyCompose(failure -> {
          if (VarveException.of(failure).code() != ErrorCode.TOO_LARGE || seal.reopened() != null) {
            return CompletableFuture.failedFuture(failure);
          }
          condemn(context, rows);
          return refuseLargestAppend();
        });
  }

  /** An append is sealed whole, so one whose seal fits no command would stop all that follow it. */
  private CompletableFuture<Outcome> refuseLargestAppend() {
    Inbox.Append largest =
        Collections.max(plan.appends, Comparator.comparingInt(each -> each.entries().size()));
    return context.settle(
        new Command.DiscardAppend(table.name(), largest.firstOrigin(), true, null));
  }

  /** They may hold rows that an erasure has hidden since. */
  static void condemn(WorkerContext context, List<Command.Sifted> unused) {
    List<String> keys =
        unused.stream()
            .flatMap(rows -> Stream.concat(rows.winners().stream(), rows.spares().stream()))
            .map(segment -> segment.file().key())
            .distinct()
            .toList();
    var _ = context.metadata().submit(new Command.CondemnOrphans(keys));
  }

  private static long losersIn(List<Sieve.Verdict> verdicts) {
    return verdicts.stream().mapToLong(each -> each.losers().cardinality()).sum();
  }
}
