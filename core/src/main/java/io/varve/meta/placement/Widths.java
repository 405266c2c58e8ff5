package io.varve.meta.placement;

import io.varve.base.Clock;
import io.varve.cluster.api.SlotLoad;
import io.varve.cluster.api.StoreApi;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each table the {@link Width} that it needs, during one leader's term. A change is first
 * announced, and made once stores have loaded their new shares, however long that takes.
 */
final class Widths {
  private static final Logger LOG = LoggerFactory.getLogger(Widths.class);

  /**
   * A table is narrowed once fewer groups could have carried twice its load for this long. Its old
   * hours are divided by a width that it still needs after this long.
   */
  private static final Duration CALM = Duration.ofMinutes(2);

  /** A table becomes the cluster's main one with this share of its bytes. */
  private static final double BECOMES_MAIN = 0.7;

  private static final double STAYS_MAIN = 0.55;

  /**
   * What is known of a table's present width.
   *
   * @param neededAtNanos when its load last needed it. That of a table that is new in this term
   *     never has.
   */
  private record Held(long sinceNanos, long neededAtNanos) {}

  /** A change to a table's width. */
  record Step(TableView table, Width to) {
    /** Whether it has stores begin to load more groups. */
    boolean widens() {
      return to.next() > Math.max(to.groups(), table.width().next());
    }

    Command command() {
      return new Command.SetWidth(table.name(), table.width(), to).meantFor(table);
    }
  }

  private final Clock clock;
  private final int copies;
  private final int narrowFrom;
  private final long firstCommit;
  private Map<Long, Held> held = Map.of();

  /** With fewer stores than {@code narrowFrom}, tables only grow. */
  Widths(Clock clock, int copies, int narrowFrom, long firstCommit) {
    this.clock = clock;
    this.copies = copies;
    this.narrowFrom = narrowFrom;
    this.firstCommit = firstCommit;
  }

  /** The steps to take now. The reports are by store, and were asked for at this timeline. */
  List<Step> steps(Timeline timeline, Collection<TableLoad> loads, Map<String, SlotLoad> reports) {
    List<Node> stores = StoreApi.stores(timeline);
    GroupCounts counts = new GroupCounts(loads, stores.size(), copies);
    Anchors anchors = new Anchors(timeline);
    boolean narrows = stores.size() >= narrowFrom;
    long now = clock.nanos();
    Map<Long, Held> stillHeld = new HashMap<>();
    List<Step> steps = new ArrayList<>();
    for (TableLoad load : loads) {
      TableView table = load.table();
      Width width = table.width();
      int sized = counts.forSize(load);
      int ready = narrows ? counts.ready(load, BECOMES_MAIN) : 1;
      int worked = counts.forWork(load);
      int loaded = Math.max(sized, counts.forGrowingWork(load));
      int kept = Math.max(loaded, counts.forEasyWork(load));
      int least = Math.max(Math.max(sized, worked), ready);
      int ample = Math.max(loaded, narrows ? counts.ready(load, STAYS_MAIN) : 1);
      Held own = heldNow(table, kept > 1 && kept >= width.next(), now);
      stillHeld.put(table.id(), own);
      boolean calm = narrows && !width.changing() && now - own.neededAtNanos >= CALM.toNanos();
      int next = least > width.next() ? ample : calm ? Math.max(ample, kept) : width.next();
      boolean lasts = now - own.sinceNanos >= CALM.toNanos();
      int stored =
          Math.max(
              Math.max(width.stored(), sized), lasts ? Math.min(ample, width.groups()) : ready);
      boolean unanchored = width.groups() == Slots.COUNT && !width.changing();
      Width wanted =
          new Width(
              width.groups(),
              next,
              narrows ? stored : width.stored(),
              unanchored && next < Slots.COUNT ? anchors.choose(table, next) : width.anchor());
      if (unanchored && table.buckets().isEmpty() && table.tasks().isEmpty()) {
        wanted = wanted.switched();
      } else if (width.changing() && isPrepared(timeline, table, stores, reports)) {
        LOG.info(
            "Table {} goes from a width of {} to {}", table.name(), width.groups(), width.next());
        // Stores that are ready help at once, even if the load has outgrown them meanwhile.
        int groups = next == width.next() ? next : Math.max(width.groups(), width.next());
        wanted = new Width(groups, next, wanted.stored(), wanted.anchor());
      }
      if (!wanted.equals(width)) {
        steps.add(new Step(table, wanted));
      }
    }
    held = stillHeld;
    return steps;
  }

  private Held heldNow(TableView table, boolean needed, long now) {
    long never = table.id() > firstCommit ? now - CALM.toNanos() : now;
    Held before = held.getOrDefault(table.id(), new Held(now, never));
    return new Held(
        table.width().changing() ? now : before.sinceNanos, needed ? now : before.neededAtNanos);
  }

  /** Whether each running store has its share at the next width, and together they have all. */
  private static boolean isPrepared(
      Timeline timeline, TableView table, List<Node> stores, Map<String, SlotLoad> reports) {
    Width next = table.width().switched();
    Shards covered = Shards.NONE;
    for (Node store : stores) {
      Assignment place = timeline.assignment(store.name());
      ShardRanges share = next.shareOf(place == null ? ShardRanges.NONE : place.followed());
      SlotLoad report = reports.get(store.name());
      if (!share.isEmpty()
          && (report == null
              || report.prepared().getOrDefault(table.id(), 0) != next.groups()
              || !next.shareOf(report.loaded()).equals(share))) {
        return false;
      }
      covered = covered.plus(share.shards());
    }
    return covered.equals(Shards.ALL);
  }
}
