package io.varve.worker.merge;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.cluster.MergeBacklog;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this worker merges. Everything runs on the loop.
 *
 * <p>Nothing here is needed for safety. If two workers merge the same segments, or a replace takes
 * them first, the catalog refuses the later commit and only work is lost.
 */
public final class MergeScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);

  /** Writers commit on the same second, and this long gathers all of them into one merge. */
  private static final Duration GATHER = Duration.ofMillis(250);

  /** Pushed batches never stop coming, and this keeps their merges from being tiny. */
  private static final Duration MIN_SWEEP_GAP = Duration.ofMillis(700);

  /** A sweep visits all that waits, and must leave the loop to the merges that make that less. */
  private static final int GAP_IN_SWEEPS = 4;

  /**
   * Thin merges wait this long for each that was last started. A few hours of late rows are merged
   * at once, and a month of them every quarter of a minute. Until then stores read them in memory.
   */
  private static final Duration GAP_PER_THIN_MERGE = Duration.ofMillis(20);

  /**
   * So many may be under way, or share a task with a busy hour's merge. Every store of the table
   * fetches all of their outputs ahead of its next rows.
   */
  private static final int FEW_THIN_MERGES = 16;

  private static final Duration BACKGROUND_SWEEP_GAP = Duration.ofSeconds(1);
  private static final Duration PROMPT_WARM_WAIT = Duration.ofSeconds(2);
  private static final Duration BACKGROUND_WARM_WAIT = Duration.ofSeconds(10);
  private static final Duration CONTESTED_FOR = Duration.ofSeconds(10);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
  private static final Duration RETRY_FAULTY_AFTER = Duration.ofMinutes(1);

  /** Running tasks for each thread, since a task also waits for stores and for its commit. */
  public static final int TASKS_PER_THREAD = 2;

  /** Inputs that stay busy until the feed shows the commit that swapped them. */
  private record Swapped(long commit, List<Entry> inputs) {}

  private final WorkerContext context;
  private final Loop loop;
  private final Map<Long, TableMerges> tables = new TreeMap<>();
  private final LongSet busyOrigins = new LongOpenHashSet();
  private final List<Swapped> swapped = new ArrayList<>();
  private final MergeBacklog backlog = new MergeBacklog();
  private final CommitAges ages = new CommitAges();
  private final Queue prompt;
  private final Queue background;
  private Timeline timeline = Timeline.EMPTY;
  private boolean sweepDue;
  private long lastSweep;
  private long sweptFor;
  private long thinDueAt;

  public MergeScheduler(WorkerContext context) {
    this.context = context;
    loop = context.loop();
    prompt = new Queue(context.prompt().charging(context.metrics().mergeCpu()), PROMPT_WARM_WAIT);
    background =
        new Queue(context.tiers().charging(context.metrics().mergeCpu()), BACKGROUND_WARM_WAIT);
    lastSweep = loop.nanos() - MIN_SWEEP_GAP.toNanos();
    thinDueAt = lastSweep;
  }

  public void start() {
    loop.schedule(
        BACKGROUND_SWEEP_GAP,
        () -> {
          start();
          sweepBackground();
          // For new segments that were passed over: frozen, another worker's, or in a failed merge.
          if (loop.nanos() - lastSweep > 2 * BACKGROUND_SWEEP_GAP.toNanos()) {
            sweepSoon();
          }
        });
  }

  public void onTimeline(Timeline next) {
    timeline = next;
    ages.note(next.commit(), loop.nanos());
    backlog.follow(next);
    background.running.forEach(merge -> merge.yieldTo(next.locks()));
    releaseSwapped();
    tables
        .values()
        .removeIf(known -> {
          TableView table = next.table(known.table().name());
          return table == null || table.id() != known.table().id();
        });
    for (TableView table : next.tables()) {
      if (table.schema().keyed()) {
        continue; // Each seal merges all of it.
      }
      TableMerges merges =
          tables.computeIfAbsent(
              table.id(), _ -> new TableMerges(table, context.capacity(), ages, loop.nanos()));
      if (merges.update(table, next, loop.nanos())) {
        sweepSoon();
      }
    }
  }

  private void sweepSoon() {
    if (!sweepDue) {
      sweepDue = true;
      long gap = Math.max(MIN_SWEEP_GAP.toNanos(), GAP_IN_SWEEPS * sweptFor);
      long wait = Math.max(GATHER.toNanos(), lastSweep + gap - loop.nanos());
      loop.schedule(Duration.ofNanos(wait), this::sweepPrompt);
    }
  }

  private void sweepPrompt() {
    sweepDue = false;
    lastSweep = loop.nanos();
    prompt.waiting.clear();
    if (backlog.presses()) {
      thinDueAt = lastSweep;
    }
    boolean thinDue = lastSweep - thinDueAt >= 0;
    Team team = team();
    for (TableMerges merges : tables.values()) {
      for (List<MergeTask.Plan> planned : merges.prompt(team, this::isBusy, lastSweep)) {
        List<MergeTask.Plan> round = prompt.addContested(merges.table(), planned);

        List<MergeTask.Plan> thin = round.stream().filter(MergeTask.Plan::isThin).toList();
        if (thinDue && thin.size() <= FEW_THIN_MERGES) {
          prompt.add(merges.table(), round);
        } else {
          prompt.add(merges.table(), round.stream().filter(plan -> !plan.isThin()).toList());
          BinPacking.of(thinDue ? thin : List.of(), _ -> 1, FEW_THIN_MERGES / 2)
              .forEach(few -> prompt.add(merges.table(), few));
        }
      }
    }
    sweptFor = loop.nanos() - lastSweep;
    prompt.startInTurn();
    if (backlog.presses() || tables.values().stream().anyMatch(TableMerges::awaitsTurn)) {
      sweepSoon();
    }
  }

  private void sweepBackground() {
    background.waiting.clear();
    Team team = team();
    for (TableMerges merges : tables.values()) {
      List<MergeTask.Plan> planned = merges.background(team, this::isBusy, loop.nanos());
      background.add(merges.table(), background.addContested(merges.table(), planned));
    }
    background.startInTurn();
  }

  private Team team() {
    return Team.forMerges(timeline, context.session().id());
  }

  private boolean isBusy(Entry entry) {
    return busyOrigins.contains(entry.origin()) || context.mustNotMerge(entry);
  }

  private void release(List<Entry> entries) {
    entries.forEach(entry -> busyOrigins.remove(entry.origin()));
  }

  private void releaseSwapped() {
    swapped.removeIf(done -> {
      if (done.commit() <= timeline.commit()) {
        release(done.inputs());
      }
      return done.commit() <= timeline.commit();
    });
  }

  private record TableBucket(long table, long start) {}

  private record Waiting(
      TableView table, List<MergeTask.Plan> plans, boolean thin, double urgency) {
    static final Comparator<Waiting> IN_TURN =
        Comparator.comparing(Waiting::thin).thenComparingDouble(task -> -task.urgency);

    Waiting(TableView table, List<MergeTask.Plan> plans) {
      this(
          table,
          plans,
          plans.stream().allMatch(MergeTask.Plan::isThin),
          plans.stream().mapToDouble(MergeTask.Plan::urgency).max().orElse(0));
    }

    List<Entry> inputs() {
      return plans.stream().flatMap(plan -> plan.inputs().stream()).toList();
    }
  }

  /**
   * One pool's tasks. Each sweep replaces those that have not started, which have grown more urgent
   * meanwhile.
   */
  private final class Queue {
    private final List<Waiting> waiting = new ArrayList<>();
    private final List<MergeTask> running = new ArrayList<>();

    /** Buckets whose last merge was refused, and took those of its object with it. */
    private final Set<TableBucket> contested = new HashSet<>();

    /**
     * Running merges of new rows that only wait. A slow store must not keep others from starting.
     */
    private final Set<MergeTask> written = new HashSet<>();

    /** How many buckets each running task has, if all its merges are thin. */
    private final Map<MergeTask, Integer> thinTasks = new HashMap<>();

    private final WorkerPool pool;
    private final Duration warmWait;

    Queue(WorkerPool pool, Duration warmWait) {
      this.pool = pool;
      this.warmWait = warmWait;
    }

    void add(TableView table, List<MergeTask.Plan> plans) {
      int weight = 2 * context.capacity().packRows(table.schema());
      BinPacking.of(plans, plan -> plan.weight(context.capacity()), weight)
          .forEach(batch -> waiting.add(new Waiting(table, batch)));
    }

    /** Gives each contested bucket a task of its own, and returns the other plans. */
    List<MergeTask.Plan> addContested(TableView table, List<MergeTask.Plan> plans) {
      List<MergeTask.Plan> others = new ArrayList<>();
      for (MergeTask.Plan plan : plans) {
        if (contested.contains(new TableBucket(table.id(), plan.bucket()))) {
          add(table, List.of(plan));
        } else {
          others.add(plan);
        }
      }
      return others;
    }

    private void noteContested(TableBucket bucket) {
      if (contested.add(bucket)) {
        loop.schedule(CONTESTED_FOR, () -> contested.remove(bucket));
      }
    }

    void startInTurn() {
      waiting.sort(Waiting.IN_TURN);
      pump();
    }

    /** Thin merges come last, but for one task, so that neither kind can shut the other out. */
    private void pump() {
      startEach(next -> next.thin() && thinTasks.isEmpty());
      startEach(next -> !next.thin() || hasRoomForThin());
    }

    private void startEach(Predicate<Waiting> mayStart) {
      for (Iterator<Waiting> all = waiting.iterator();
          all.hasNext() && running.size() - written.size() < maxTasks(); ) {
        Waiting next = all.next();
        if (mayStart.test(next)) {
          all.remove();
          if (next.inputs().stream().allMatch(entry -> !isBusy(entry))) {
            run(next);
          }
        }
      }
    }

    /**
     * Thin merges free little of the stores' memory, so they go no faster than stores load them.
     */
    private boolean hasRoomForThin() {
      return thinTasks.size() < maxTasks()
          && thinTasks.values().stream().mapToInt(Integer::intValue).sum() < FEW_THIN_MERGES;
    }

    private int maxTasks() {
      return TASKS_PER_THREAD * pool.width();
    }

    private void run(Waiting task) {
      List<Entry> inputs = task.inputs();
      inputs.forEach(entry -> busyOrigins.add(entry.origin()));
      long thin = task.plans().stream().filter(MergeTask.Plan::isThin).count();
      thinDueAt = Math.max(thinDueAt, lastSweep) + thin * GAP_PER_THIN_MERGE.toNanos();
      MergeTask merge = new MergeTask(context, warmWait, task.table(), task.plans());
      running.add(merge);
      if (task.thin()) {
        thinTasks.put(merge, task.plans().size());
      }
      loop.await(
          context.merging(
              pool,
              inputs,
              (own, threads) -> merge.run(threads, own.fetches(), () -> onWritten(merge))),
          result -> {
            result
                .contested()
                .forEach(start -> noteContested(new TableBucket(task.table().id(), start)));
            swapped.add(
                new Swapped(
                    result.commit(),
                    inputs.stream().filter(entry -> !result.faulty().contains(entry)).toList()));
            releaseSwapped();
            finish(merge, result.faulty(), RETRY_FAULTY_AFTER);
          },
          failure -> {
            if (failure.code() == ErrorCode.CANCELLED) {
              context.metrics().mergesRefused().increment();
              finish(merge, inputs, RETRY_AFTER);
              return;
            }
            boolean passing = WorkerContext.isPassing(failure.code());
            LOG.atWarn()
                .setCause(passing ? null : failure)
                .log(
                    "A merge of table {} failed, and will be tried again: {}",
                    task.table().name(),
                    failure.getMessage());
            finish(merge, inputs, passing ? RETRY_AFTER : RETRY_FAULTY_AFTER);
          });
    }

    private void onWritten(MergeTask merge) {
      if (merge.takesNewRows()) {
        written.add(merge);
        pump();
      }
    }

    private void finish(MergeTask merge, List<Entry> failed, Duration retryAfter) {
      if (!failed.isEmpty()) {
        loop.schedule(retryAfter, () -> release(failed));
      }
      running.remove(merge);
      written.remove(merge);
      thinTasks.remove(merge);
      pump();
    }
  }
}
