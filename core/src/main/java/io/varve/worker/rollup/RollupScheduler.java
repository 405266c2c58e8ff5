package io.varve.worker.rollup;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this worker builds a rollup. Everything runs on the loop, and nothing here is needed
 * for safety.
 *
 * <p>Each build is begun, carried out, and awaited until the feed shows its result. One of small
 * buckets has work for one thread and mostly waits for storage, so several of those run at once.
 */
public final class RollupScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(RollupScheduler.class);

  public static final Duration USUAL_QUIET = Duration.ofSeconds(30);

  private static final int SWEEPS_PER_QUIET = 4;
  private static final Duration RETRY_FAULTY_AFTER = Duration.ofMinutes(1);

  /** A {@code large} one can use all the threads. */
  private record Job(long table, Interval span, boolean large) {}

  private final WorkerContext context;
  private final Loop loop;
  private final WorkerPool pool;
  private final Duration quiet;
  private Map<Long, TableRollups> tables = Map.of();
  private Timeline timeline = Timeline.EMPTY;
  private final List<Job> underWay = new ArrayList<>();
  private final Map<Job, RollupBuild> running = new LinkedHashMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> awaited = new TreeMap<>();

  /** An hour gets its rollup once it has been {@code quiet} so long. */
  public RollupScheduler(WorkerContext context, WorkerPool threads, Duration quiet) {
    this.context = context;
    this.quiet = quiet;
    loop = context.loop();
    pool = threads.charging(context.metrics().rollupCpu());
  }

  public void start() {
    loop.schedule(
        quiet.dividedBy(SWEEPS_PER_QUIET),
        () -> {
          start();
          sweep();
        });
  }

  public void onTimeline(Timeline next) {
    List<TableView> asking = new ArrayList<>(0);
    timeline
        .tableIndex()
        .compareWith(
            next.tableIndex(),
            (before, after) -> {
              if (before != null
                  && after != null
                  && !before.rollups().chosen().equals(after.rollups().chosen())) {
                asking.add(after);
              }
            });
    timeline = next;
    running.values().forEach(build -> build.onTimeline(next));
    while (!awaited.isEmpty() && awaited.firstKey() <= next.commit()) {
      awaited.pollFirstEntry().getValue().complete(null);
    }
    if (!asking.isEmpty()) {
      sweep(); // Stores may be refusing queries for lack of it.
    }
  }

  private boolean hasRoom() {
    return underWay.size() < pool.width() && underWay.stream().noneMatch(Job::large);
  }

  private void sweep() {
    record Due(TableView table, TableRollups spans, Interval span, Interval times) {}
    if (!hasRoom()) {
      return;
    }
    Team team = Team.of(timeline, context.session().id());
    Map<Long, TableRollups> followed = new HashMap<>();
    List<Due> due = new ArrayList<>();
    for (TableView table : timeline.tables()) {
      if (table.schema().projections().isEmpty() && table.rollups().chosen().isEmpty()) {
        table.rollups().built().stream()
            .filter(unwanted -> isFree(table, unwanted.span(), team))
            .forEach(unwanted -> drop(table, unwanted.span(), unwanted.cut()));
        continue;
      }
      TableRollups known = tables.get(table.id());
      TableRollups spans =
          known != null ? known : new TableRollups(table, context.capacity(), quiet);
      followed.put(table.id(), spans);
      spans
          .due(table, loop.nanos(), loop.wallMillis())
          .forEach((span, times) -> due.add(new Due(table, spans, span, times)));
    }
    tables = followed;
    due.sort(Comparator.comparingLong((Due each) -> each.span.start()).reversed());
    for (Due each : due) {
      if (hasRoom() && isFree(each.table, each.span, team) && !isBarred(each.table, each.span)) {
        build(each.table, each.spans, each.span, each.times);
      }
    }
  }

  /** Whether a span is this worker's, and neither a replace nor another build is at work in it. */
  private boolean isFree(TableView table, Interval span, Team team) {
    return team.isSelf(team.ownerOf(table.id(), span.start() + span.end()))
        && timeline.lockOver(table.name(), span) == null
        && !new BackfillCuts(table).fillIn(span)
        && underWay.stream().noneMatch(job -> job.table == table.id() && job.span.overlaps(span))
        && table.rollups().builds().stream().noneMatch(build -> build.span().overlaps(span));
  }

  private boolean isBarred(TableView table, Interval span) {
    return context.suspects().knowsAny() && context.suspects().bars(suspectName(table, span));
  }

  private static String suspectName(TableView table, Interval span) {
    return "rollup:table=%d,from=%d,to=%d".formatted(table.id(), span.start(), span.end());
  }

  private void build(TableView table, TableRollups spans, Interval span, Interval times) {
    boolean large =
        table.buckets(times).stream()
            .anyMatch(bucket -> context.capacity().isLarge(table.schema(), bucket.committed()));
    Job job = new Job(table.id(), span, large);
    underWay.add(job);
    int plan = RollupPlan.of(table, span, context.capacity()).fingerprint();
    long request = context.random().nextLong();
    Long until = times.equals(span) ? null : times.end();
    var begin =
        new Command.BeginRollup(
            request,
            table.name(),
            context.session().id(),
            span,
            plan,
            until,
            spans.awaitsArchive(span));
    CompletableFuture<Outcome.Done> begun =
        context.settle(begin.meantFor(table), Outcome.Done.class);
    loop.await(
        begun
            .thenComposeAsync(this::onceShown, loop)
            .thenCompose(_ -> carryOut(table.name(), job, begun.resultNow().commit()))
            .thenComposeAsync(this::onceShown, loop),
        _ -> {
          context.metrics().rollupsBuilt().increment();
          finish(spans, job, plan, Duration.ZERO);
        },
        failure -> {
          if (!begun.isCompletedExceptionally()) {
            drop(table, span, begun.resultNow().commit());
          }
          finish(spans, job, plan, report(table, span, failure));
        });
  }

  private CompletableFuture<Void> onceShown(Outcome.Done done) {
    CompletableFuture<Void> shown =
        awaited.computeIfAbsent(done.commit(), _ -> new CompletableFuture<>());
    onTimeline(timeline);
    return shown;
  }

  private CompletableFuture<Outcome.Done> carryOut(String name, Job job, long cut) {
    Interval span = job.span;
    TableView table = timeline.requireTable(name);
    StoredRollup build = table.rollups().buildIndex().find(span);
    if (build == null
        || build.cut() != cut
        || build.plan() != RollupPlan.of(table, span, context.capacity()).fingerprint()) {
      throw new VarveException(ErrorCode.CANCELLED, "The rows or the projections have changed");
    }
    return context.watching(
        pool,
        () -> Stream.of(suspectName(table, span)),
        (own, threads) -> {
          RollupBuild work = new RollupBuild(own, threads, table, build);
          running.put(job, work);
          return work.run();
        });
  }

  /** Tells how long the span should rest. */
  private static Duration report(TableView table, Interval span, VarveException failure) {
    ErrorCode code = failure.code();
    boolean overtaken =
        code == ErrorCode.CANCELLED || code == ErrorCode.CONFLICT || code == ErrorCode.NOT_FOUND;
    boolean faulty = !overtaken && !WorkerContext.isPassing(code);
    if (!overtaken) {
      LOG.atWarn()
          .setCause(faulty ? failure : null)
          .log(
              "The rollup of table {} in {} failed, and will be tried again: {}",
              table.name(),
              span,
              failure.getMessage());
    }
    return faulty ? RETRY_FAULTY_AFTER : Duration.ZERO;
  }

  private void drop(TableView table, Interval span, long cut) {
    var _ = context.settle(new Command.DropRollup(table.name(), span, cut));
  }

  private void finish(TableRollups spans, Job job, int plan, Duration rest) {
    running.remove(job);
    underWay.remove(job);
    spans.ended(job.span, plan, loop.nanos(), rest);
    sweep();
  }
}
