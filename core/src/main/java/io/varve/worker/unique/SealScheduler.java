package io.varve.worker.unique;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.rpc.Rpc;
import io.varve.timeline.Inbox;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the inboxes of the tables that fall to this worker, one seal of each at a time. Everything
 * runs on the loop. If two workers seal one table, the catalog refuses the later commit.
 */
public final class SealScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SealScheduler.class);

  /** Writers commit on the same second, and this long gathers all of them into one seal. */
  private static final Duration GATHER = Duration.ofMillis(150);

  /** Each seal makes a segment in each of its buckets, which this keeps from being tiny. */
  private static final Duration MIN_GAP = Duration.ofMillis(100);

  private static final Duration RETRY_AFTER = Duration.ofMillis(500);

  /** So many failures in a row outlast a restart, and are shown to operators. */
  private static final int FAILURES_REPORTED = 10;

  /** What this worker knows of one table's seals. */
  private final class Progress {
    final LostFiles lostFiles = new LostFiles(context, () -> onTimeline(timeline));
    boolean busy;

    /** The next seal must see this commit. */
    long sealedAt;

    int failures;

    /** Whether the last seal took rows that had been set aside. */
    boolean reopened;
  }

  private final WorkerContext context;
  private final Loop loop;
  private final WorkerPool pool;
  private final Prober prober;
  private final SpareMerges spares;
  private final Map<Long, Progress> tables = new TreeMap<>();
  private Timeline timeline = Timeline.EMPTY;

  public SealScheduler(WorkerContext context, Rpc rpc) {
    this.context = context;
    loop = context.loop();
    pool = context.prompt().charging(context.metrics().sealCpu());
    prober = new Prober(loop, rpc);
    spares = new SpareMerges(context);
  }

  public Prober prober() {
    return prober;
  }

  public void onTimeline(Timeline next) {
    timeline = next;
    prober.onTimeline(next);
    List<TableView> unique =
        next.tables().stream().filter(each -> each.schema().hasIdentity()).toList();
    tables.keySet().retainAll(unique.stream().map(TableView::id).collect(Collectors.toSet()));
    if (!unique.isEmpty()) {
      Team team = Team.forMerges(next, context.session().id());
      unique.stream().filter(table -> team.isSelf(team.ownerOf(table.id(), 0))).forEach(this::tend);
    }
  }

  private void tend(TableView table) {
    spares.tend(table);
    Progress progress = tables.computeIfAbsent(table.id(), _ -> new Progress());
    List<Inbox.Append> waiting = table.inbox().waiting();
    boolean mended = !SealPlan.mended(table, progress.lostFiles.closedBuckets(table)).isEmpty();
    if (!progress.busy
        && (mended || !waiting.isEmpty())
        && timeline.commit() >= progress.sealedAt) {
      progress.busy = true;
      boolean othersFollow =
          !mended && waiting.getFirst().read() != null && waiting.size() < table.tasks().size();
      loop.schedule(othersFollow ? GATHER : Duration.ZERO, () -> seal(table.name(), progress));
    }
  }

  private void seal(String name, Progress progress) {
    TableView table = timeline.table(name);
    if (table == null) {
      progress.busy = false;
      return;
    }
    int outputRows = context.capacity().outputRows(table.schema());
    var suspects = new SuspectSeals(context.suspects(), table.id());
    var usual = new SealPlan(table, progress.lostFiles, outputRows, progress.reopened);
    boolean alone = suspects.includeAny(usual.appends);
    SealPlan plan = alone ? new SealPlan(table, progress.lostFiles, 1, progress.reopened) : usual;
    if ((plan.appends.isEmpty() && plan.refusals.isEmpty())
        || (plan.isHeld(timeline) && !plan.reserves())) {
      progress.busy = false;
      return;
    }
    String barred = alone ? suspects.whyNotAlone(plan.appends) : null;
    if (barred != null) {
      fail(table, progress, new VarveException(ErrorCode.TOO_LARGE, barred));
      return;
    }
    long start = loop.nanos();
    loop.await(
        context.watching(
            pool,
            () -> suspects.namesOf(plan.appends, alone),
            (own, threads) ->
                table.schema().keyed()
                    ? new DimensionSeal(own, threads, timeline, table, plan).run()
                    : new SealTask(own, threads, prober, timeline, table, plan).run()),
        outcome -> {
          if (outcome instanceof Outcome.Refused refused
              && refused.reason() != Outcome.Reason.CONFLICT) {
            fail(table, progress, refused.toException());
            return;
          }
          progress.failures = 0;
          if (outcome instanceof Outcome.Done) {
            progress.reopened = !plan.reopened().isEmpty();
          }
          progress.sealedAt = outcome instanceof Outcome.Done done ? done.commit() : 0;
          goOnAfter(MIN_GAP.minusNanos(loop.nanos() - start), progress);
        },
        failure -> {
          if (!table.schema().keyed()) {
            progress.lostFiles.suspect(plan.probed(), failure);
          }
          fail(table, progress, failure);
        });
  }

  private void fail(TableView table, Progress progress, VarveException failure) {
    if (++progress.failures % FAILURES_REPORTED == 1) {
      LOG.atWarn()
          .setCause(failure.code() == ErrorCode.INTERNAL ? failure : null)
          .log(
              "A seal of table {} failed, and will be tried again: {}",
              table.name(),
              failure.getMessage());
    }
    if (progress.failures % FAILURES_REPORTED == 0) {
      String problem = "New rows can't be checked for repeats: " + failure.getMessage();
      // Until an upgrade is finalized, the failure is only that no row can be set aside.
      String lost =
          progress.lostFiles.closedBuckets(table).values().stream()
              .findFirst()
              .map(" (object %s is missing or damaged)"::formatted)
              .orElse("");
      List<Inbox.Append> waiting = table.inbox().waiting();
      long first = (waiting.isEmpty() ? table.inbox().asides() : waiting).getFirst().commit();
      var _ =
          context.metadata().submit(new Command.ReportSeal(table.name(), first, problem + lost));
    }
    goOnAfter(RETRY_AFTER, progress);
  }

  private void goOnAfter(Duration pause, Progress progress) {
    loop.schedule(
        pause.isNegative() ? Duration.ZERO : pause,
        () -> {
          progress.busy = false;
          onTimeline(timeline);
        });
  }
}
