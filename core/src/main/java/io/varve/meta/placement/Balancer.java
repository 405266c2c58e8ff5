package io.varve.meta.placement;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.api.SlotLoad;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.metadata.CommandSink;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's placement complete and even, on the leader. A move adds a copy, waits until
 * its store has loaded it, and then drops the old one.
 */
public final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final Duration PLAN_EVERY = Duration.ofMillis(100);
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);

  /** Moves must lower the highest load, as a multiple of the mean, by this much to be worth it. */
  private static final double WORTHWHILE = 0.2;

  /** And for so many reports in a row. A change of load first shows as noise in the weights. */
  private static final int CONVINCING_REPORTS = 15;

  /** A move costs more while a replace runs, but one may follow another for ever. */
  private static final int CONVINCING_DURING_A_REPLACE = 45;

  /**
   * For so long the weights show what a move cost, which on busy stores calls for the next. So
   * after two moves within this time, a third waits as long again.
   */
  private static final Duration SETTLING = SlotWeights.MEMORY.multipliedBy(3);

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<@Nullable Timeline> leading;
  private final CommandSink catalog;
  private final RandomGenerator random;
  private final int copies;
  private final int narrowFrom;
  private final SlotWeights weights;

  /** What stores held when they left. */
  private final Map<String, Shards> former = new HashMap<>();

  private Members members;
  private @Nullable Widths widths;

  /** The holders that the catalog's placement is known to suit. Others are planned for at once. */
  private Set<String> planned = Set.of();

  private Map<String, ShardRanges> loaded = Map.of();

  /** These are taken once the placement has been readied for them. */
  private List<Widths.Step> widenings = List.of();

  private long newestTable;
  private int placements;
  private boolean reported;
  private int unevenReports;
  private long evenedAtNanos;
  private long settledAtNanos;

  /**
   * A balancer that has yet to start.
   *
   * @param leading gives the timeline while this replica leads, and otherwise null
   * @param narrowFrom the least stores with which a table may be kept on only some
   */
  public Balancer(
      Loop loop,
      Rpc rpc,
      Supplier<@Nullable Timeline> leading,
      CommandSink catalog,
      int copies,
      int narrowFrom,
      RandomGenerator random) {
    this.narrowFrom = narrowFrom;
    this.loop = loop;
    this.rpc = rpc;
    this.leading = leading;
    this.catalog = catalog;
    this.copies = copies;
    this.random = random;
    weights = new SlotWeights(copies);
    members = new Members(loop);
    settledAtNanos = loop.nanos();
    evenedAtNanos = settledAtNanos - SETTLING.toNanos();
  }

  public void start() {
    loop.execute(this::ask);
    loop.execute(this::plan);
  }

  private void ask() {
    loop.schedule(ASK_EVERY, this::ask);
    Timeline timeline = leading.get();
    if (timeline == null) {
      widths = null;
      return;
    }
    if (widths == null) {
      widths = new Widths(loop, copies, narrowFrom, timeline.commit());
    }
    int placedBefore = placements;
    Map<String, CompletableFuture<@Nullable SlotLoad>> asked = new TreeMap<>();
    for (Node store : StoreApi.stores(timeline)) {
      asked.put(
          store.name(),
          rpc.call(store.rpc(), SlotLoad.TAKE, Empty.INSTANCE, ASK_EVERY).exceptionally(_ -> null));
    }
    loop.await(
        Futures.allOf(List.copyOf(asked.values())),
        _ -> weigh(timeline, asked, placedBefore),
        _ -> {});
  }

  private void weigh(
      Timeline timeline,
      Map<String, CompletableFuture<@Nullable SlotLoad>> asked,
      int placedBefore) {
    Map<String, SlotLoad> reports = new TreeMap<>();
    Map<String, ShardRanges> ready = new HashMap<>();
    asked.forEach((store, answer) -> {
      SlotLoad report = answer.join();
      if (report != null) {
        reports.put(store, report);
        ready.put(store, report.loaded());
      }
    });
    if (placements == placedBefore) {
      loaded = within(timeline.placement(), ready);
    }
    weights.follow(timeline);
    weights.add(reports.values(), ASK_EVERY);
    if (placements == placedBefore) {
      setWidths(timeline, reports);
    }
    reported = true;
  }

  private void setWidths(Timeline timeline, Map<String, SlotLoad> reports) {
    if (widths != null) {
      List<Widths.Step> steps = widths.steps(timeline, weights.tables(), reports);
      widenings = steps.stream().filter(Widths.Step::widens).toList();
      steps.stream().filter(step -> !step.widens()).forEach(this::take);
    }
  }

  private void take(Widths.Step step) {
    var _ = catalog.submit(step.command()); // One that is lost is due again in a second.
  }

  /** A new table's first rows would otherwise reach every store. */
  private void greetNewTables(Timeline timeline) {
    long newest = timeline.tables().stream().mapToLong(TableView::id).max().orElse(0);
    if (newest > newestTable) {
      newestTable = newest;
      weights.follow(timeline);
      setWidths(timeline, Map.of());
    }
  }

  /** A store lets go of what a placement takes from it, whatever it reported a moment before. */
  private static Map<String, ShardRanges> within(
      List<Assignment> placement, Map<String, ShardRanges> reported) {
    Map<String, ShardRanges> kept = new HashMap<>();
    for (Assignment each : placement) {
      ShardRanges ranges = reported.get(each.store());
      if (ranges != null) {
        kept.put(each.store(), ranges.intersect(each.followed()));
      }
    }
    return kept;
  }

  private void plan() {
    Runnable again = () -> loop.schedule(PLAN_EVERY, this::plan);
    Timeline timeline = leading.get();
    if (timeline == null) {
      members = new Members(loop);
      loaded = Map.of();
      unevenReports = 0;
      planned = Set.of();
      widenings = List.of();
      again.run();
      return;
    }
    greetNewTables(timeline);
    Set<String> holders = members.at(timeline);
    boolean news = reported || !holders.equals(planned);
    reported = false;
    planned = holders;
    List<Assignment> next =
        news && !holders.isEmpty() ? next(timeline, holders) : timeline.placement();
    List<Widths.Step> due = widenings;
    widenings = List.of();
    if (!due.isEmpty() && next.equals(timeline.placement())) {
      next = readiedFor(due, timeline);
    }
    Runnable goOn =
        () -> {
          due.forEach(this::take);
          again.run();
        };
    if (next.equals(timeline.placement())) {
      goOn.run();
    } else {
      placements++;
      loaded = within(next, loaded);
      loop.await(
          catalog.submit(new Command.Place(random.nextLong(), next)),
          _ -> goOn.run(),
          _ -> {
            planned = Set.of();
            again.run();
          });
    }
  }

  /**
   * Puts the slots that are about to get groups where those will even out the stores. No store has
   * rows for such a slot yet, so it moves at no cost, and no move need follow the widening.
   */
  private List<Assignment> readiedFor(List<Widths.Step> steps, Timeline timeline) {
    List<Assignment> placement = timeline.placement();
    if (placement.isEmpty()
        || !placement.stream()
            .allMatch(each -> each.settled() && loaded.containsKey(each.store()))) {
      return placement;
    }
    Map<Long, Width> coming = new HashMap<>();
    steps.forEach(step -> coming.put(step.table().id(), step.to()));
    long inUse = 0;
    for (TableView table : timeline.tables()) {
      Width soon = coming.get(table.id());
      inUse |= table.width().anchorsOf(Slots.ALL);
      inUse |= (soon == null ? table.width().switched() : soon).anchorsOf(Slots.ALL);
    }
    SortedMap<String, Shards> current = new TreeMap<>();
    placement.forEach(each -> current.put(each.store(), each.wanted()));
    Spread spread = new Spread(copies, zonesOf(timeline));
    Planner planner =
        new Planner(
            current,
            weights.weightsAt(table -> coming.getOrDefault(table.id(), table.width()).switched()),
            spread);
    planner.balanceAround(inUse);
    return planner.placement().entrySet().stream()
        .map(
            it -> Assignment.of(it.getKey(), it.getValue()).inZone(spread.zones().get(it.getKey())))
        .toList();
  }

  private List<Assignment> next(Timeline timeline, Set<String> holders) {
    Spread spread = new Spread(copies, zonesOf(timeline));
    SortedMap<String, Shards> wanted = wanted(timeline, holders, spread);
    SortedMap<String, Assignment> next = new TreeMap<>();
    wanted.forEach((store, shards) -> next.put(store, Assignment.of(store, shards)));
    List<String> present = StoreApi.stores(timeline).stream().map(Node::name).toList();
    Shards awaited = Shards.NONE;
    for (String store : present) {
      ShardRanges ready = loaded.getOrDefault(store, ShardRanges.NONE);
      for (ShardRange range : ShardRanges.of(wanted.getOrDefault(store, Shards.NONE)).ranges()) {
        awaited =
            awaited.plus(
                Shards.of(range.slots() & ~ready.slotsOf(range.stripes()), range.stripes()));
      }
    }
    for (Assignment old : timeline.placement()) {
      Shards own = wanted.getOrDefault(old.store(), Shards.NONE);
      // All at once, since each change of its share costs a store about the same.
      Shards leaving = old.followed().without(ShardRanges.of(own)).shards();
      if (!leaving.intersect(awaited).equals(Shards.NONE) && present.contains(old.store())) {
        next.put(old.store(), old.movingTo(own));
      }
    }
    return next.values().stream()
        .map(each -> each.inZone(spread.zones().get(each.store())))
        .toList();
  }

  private static Map<String, String> zonesOf(Timeline timeline) {
    Map<String, String> zones = new HashMap<>();
    timeline.placement().forEach(last -> zones.compute(last.store(), (_, _) -> last.zone()));
    StoreApi.stores(timeline).forEach(store -> zones.compute(store.name(), (_, _) -> store.zone()));
    return zones;
  }

  private SortedMap<String, Shards> wanted(Timeline timeline, Set<String> holders, Spread spread) {
    SortedMap<String, Shards> current = new TreeMap<>();
    holders.forEach(store -> current.put(store, Shards.NONE));
    List<String> newcomers = new ArrayList<>(holders);
    for (Assignment old : timeline.placement()) {
      if (holders.contains(old.store())) {
        current.put(old.store(), old.wanted());
        newcomers.remove(old.store());
      } else if (!old.wanted().equals(Shards.NONE)) {
        former.put(old.store(), old.wanted());
      }
    }
    Planner planner = new Planner(current, weights.weights(), spread);
    for (String store : newcomers) {
      Shards held = former.remove(store);
      planner.giveBack(store, held == null ? Shards.NONE : held);
    }
    planner.complete();
    SortedMap<String, Shards> least = planner.placement();
    boolean someoneIdle =
        newcomers.stream().anyMatch(store -> Shards.NONE.equals(least.get(store)));
    if (!someoneIdle && !mayEvenOut(timeline, holders)) {
      unevenReports = 0;
      return least;
    }
    DoubleSummaryStatistics before = planner.loads();
    // A narrow table gets more groups before any of its slots is divided.
    planner.balance(
        timeline.tables().isEmpty()
            || timeline.tables().stream().anyMatch(table -> table.width().groups() == Slots.COUNT));
    unevenReports = before.getMax() - planner.loads().getMax() < WORTHWHILE ? 0 : unevenReports + 1;
    int convincing = timeline.locks().isEmpty() ? CONVINCING_REPORTS : CONVINCING_DURING_A_REPLACE;
    if (!someoneIdle && unevenReports < convincing) {
      return least;
    }
    unevenReports = 0;
    if (!someoneIdle) {
      noteEvenedOut(loop.nanos());
    }
    LOG.info(
        "Moving shards among {} stores. The busiest goes from {} to {} times the mean load.",
        holders.size(),
        "%.2f".formatted(before.getMax()),
        "%.2f".formatted(planner.loads().getMax()));
    return planner.placement();
  }

  private void noteEvenedOut(long now) {
    if (now - evenedAtNanos < SETTLING.toNanos()) {
      settledAtNanos = now + SETTLING.toNanos();
    }
    evenedAtNanos = now;
  }

  /** Moves that can wait do, until every store is present and the last move has settled. */
  private boolean mayEvenOut(Timeline timeline, Set<String> holders) {
    return weights.significant()
        && loop.nanos() - settledAtNanos >= 0
        && loaded.keySet().containsAll(holders)
        && timeline.placement().stream().allMatch(Assignment::settled);
  }
}
