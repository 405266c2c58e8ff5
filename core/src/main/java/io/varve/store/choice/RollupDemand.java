package io.varve.store.choice;

import io.varve.base.Interval;
import io.varve.query.exec.ScanStats;
import io.varve.query.exec.read.RollupNeed;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.TableImage;
import io.varve.store.layout.LayoutQuery;
import io.varve.timeline.Rollups;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Charges what queries spend on a table's segments to the rollup that would have spared it. That is
 * chosen for the days whose charges have reached the cost of building it.
 *
 * <p>Costs are in rows that a worker could have copied with the same time on a core, about a
 * quarter of a microsecond each. Any thread may report a query, and one reviews.
 */
public final class RollupDemand {
  /** A few requests to object storage, and opening the segment. */
  private static final long COST_OF_A_FETCH = 8_000;

  /** Looking a key up in a bucket that is cached. */
  private static final long COST_OF_A_BUCKET = 20;

  private static final long ROWS_SCANNED_FOR_ONE_COPIED = 50;

  /** A query that was refused or timed out costs its user more than the time. */
  private static final int WEIGHT_OF_A_FAILURE = 8;

  /** Queries that would need another go uncounted, until one of these falls idle. */
  private static final int MAX_CANDIDATES = 256;

  /**
   * How one request was planned.
   *
   * @param projectedMillis how much of its window stored projections answer
   * @param readsRows whether it reads a rollup that keeps rows
   * @param lacking for each segment that it must fetch from, about how many rows its bucket has
   */
  public record Use(
      long table,
      long commit,
      TableImage image,
      LayoutQuery query,
      long projectedMillis,
      boolean readsRows,
      LongSummaryStatistics lacking) {}

  private final SegmentCache cache;
  private final Map<Candidate.Key, Candidate> candidates = new ConcurrentHashMap<>();

  public RollupDemand(SegmentCache cache) {
    this.cache = cache;
  }

  public void answered(Use use, ScanStats read) {
    charge(use, 1, read.rawRows());
  }

  public void unanswered(Use use) {
    charge(use, WEIGHT_OF_A_FAILURE, 0);
  }

  private void charge(Use use, int weight, long rawRows) {
    LayoutQuery query = use.query;
    long incarnation = CatalogImage.incarnationsUpTo(use.commit);
    RollupNeed need = query.select().rollupNeed();
    long bareMillis = Rollups.lengthOf(query.window()) - use.projectedMillis;
    // A cache with room lacks each file only once.
    boolean counts = bareMillis >= Rollups.DAY && cache.loadedBytes() > cache.capacityBytes() / 2;
    long fetching = counts ? weight * COST_OF_A_FETCH * use.lacking.getCount() : 0;
    int key = use.image.schema().keyColumn();
    long bucketMillis = use.image.schema().segmentGranularity().millis();
    boolean toRows =
        fetching > 0
            && key > 0
            && (need == null || canBeKept(use.lacking.getMax(), bucketMillis))
            && query.select().keyFilter(query.params(), key).skipsSlots();
    if (toRows || use.readsRows) {
      charge(new Candidate.Key(use.table, incarnation, null), use, toRows ? fetching : 0);
    }
    if (need != null && (bareMillis >= Rollups.DAY || use.projectedMillis > 0)) {
      long buckets = use.readsRows || toRows ? 0 : bareMillis / bucketMillis;
      long reading = COST_OF_A_BUCKET * buckets + rawRows / ROWS_SCANNED_FOR_ONE_COPIED;
      charge(
          new Candidate.Key(use.table, incarnation, need),
          use,
          bareMillis < Rollups.DAY ? 0 : reading + (toRows ? 0 : fetching));
    }
  }

  /**
   * Whether buckets of so many rows leave slack in the shortest rollup that could keep them. That
   * comes before a projection: it is several times as quick to build, and serves every query on a
   * key, wherever its window ends.
   */
  private static boolean canBeKept(long bucketRows, long bucketMillis) {
    long span = bucketMillis < Rollups.DAY ? Rollups.DAY : Rollups.MONTH;
    return bucketMillis < span && 2 * bucketRows * (span / bucketMillis) <= Rollups.MOST_KEPT_ROWS;
  }

  private void charge(Candidate.Key key, Use use, long cost) {
    Candidate candidate = candidates.get(key);
    if (candidate == null && candidates.size() < MAX_CANDIDATES) {
      candidate = candidates.computeIfAbsent(key, Candidate::new);
    }
    if (candidate != null) {
      Interval window = use.query.window();
      candidate.charge(window, cost, use.query.alignment(), use.image.slots());
    }
  }

  /** What to tell the catalog now. */
  public List<Command> review(Timeline timeline, long nowNanos) {
    List<Command> commands = new ArrayList<>();
    for (Candidate candidate :
        candidates.values().stream().sorted(Comparator.comparing(each -> each.name)).toList()) {
      TableView table =
          timeline.tables().stream()
              .filter(each -> each.id() == candidate.key.table())
              .findAny()
              .orElse(null);
      if (table == null
          || candidate.key.incarnation() != CatalogImage.incarnationsUpTo(timeline.commit())
          || candidate.isIdle(nowNanos)) {
        candidates.remove(candidate.key);
      } else {
        candidate.review(table, nowNanos).ifPresent(each -> commands.add(each.meantFor(table)));
      }
    }
    return commands;
  }
}
