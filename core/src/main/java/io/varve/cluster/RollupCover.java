package io.varve.cluster;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.read.KeyFilter;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.plan.Params;
import io.varve.schema.TableSchema;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the stored rollups that answer a query: at most one for each bucket, and the longest that
 * has a layer which fits the window's ends and the query's boundaries in time. A query on a few
 * keys reads what is left from the longest layers that keep rows.
 *
 * <p>The choice follows from the query and the timeline alone, so a router and all stores agree.
 */
public final class RollupCover<R extends RollupCover.Candidate<L>, L extends RollupCover.Layer> {
  private static final int MONTHS = Rollups.LENGTHS.size() - 1;

  /** A dashboard's last day, wherever it starts, is shorter. */
  private static final int FEW_DAYS = 2;

  /** A rollup as one kind of node keeps it. */
  public interface Candidate<L> {
    StoredRollup stored();

    /** In the order of {@link #layersOf}. */
    List<L> layers();
  }

  /** One of its layers. */
  public interface Layer {
    RollupShape shape();

    /** See {@link StoredRollup.Shape#ownKey}. */
    boolean ownKey();

    /** See {@link StoredRollup.Shape#ofRows}. */
    default boolean keepsRows() {
      return shape().grainMillis() == 0;
    }
  }

  /** Finds the rollups of one of {@link Rollups#LENGTHS} that start in an interval, in order. */
  public interface Finder<R> {
    List<R> startingIn(int level, Interval starts);
  }

  /**
   * Takes the choices in order of time. {@code times} are all that the window has of some buckets.
   */
  public interface Choices<R, L> {
    void read(R rollup, L layer, Interval times);
  }

  private final CompiledSelect select;
  private final Params params;
  private final TableSchema schema;
  private final List<Integer> sought;
  private final Finder<R> finder;
  private final Choices<R, L> choices;
  private final LongUnaryOperator boundaryAfter;
  private final boolean covers;

  /** A stage with a double among its dimensions seeks no rollup, but an archive has no rows. */
  private final boolean onlyArchives;

  private @Nullable KeyFilter keyFilter;

  /** The end of the times for which the choice has been made. */
  private long chosenUntil;

  private RollupCover(
      CompiledSelect select,
      Params params,
      TableSchema schema,
      Finder<R> finder,
      Choices<R, L> choices) {
    this.select = select;
    this.params = params;
    this.schema = schema;
    this.finder = finder;
    this.choices = choices;
    RollupNeed need = select.rollupNeed();
    sought = need == null ? List.of() : need.sought();
    onlyArchives = need == null;
    covers = need != null || schema.projections().stream().anyMatch(it -> it.retention() != null);
    boundaryAfter = covers ? select.timeCuts(params) : LongUnaryOperator.identity();
  }

  /** The {@code window} is what {@link #windowOf} gives for the query's times. */
  public static <R extends Candidate<L>, L extends Layer> void choose(
      CompiledSelect select,
      Params params,
      TableSchema schema,
      Interval window,
      Finder<R> finder,
      Choices<R, L> choices) {
    RollupCover<R, L> cover = new RollupCover<>(select, params, schema, finder, choices);
    cover.chosenUntil = window.start();
    if (cover.covers) {
      cover.cover(MONTHS, window.start(), window.end());
    }
    cover.coverWithRows(MONTHS, cover.chosenUntil, window.end());
  }

  /** The window that has all rows within some times. */
  public static Interval windowOf(Interval times) {
    return new Interval(
        Math.clamp(times.start(), -Rollups.FAR, Rollups.FAR),
        Math.clamp(times.end(), -Rollups.FAR, Rollups.FAR));
  }

  /** The smallest first. */
  public static Stream<StoredRollup.Layer> layersOf(StoredRollup rollup) {
    return rollup.layers().stream().sorted(Comparator.comparingLong(StoredRollup.Layer::rows));
  }

  private void cover(int level, long from, long to) {
    if (level < 0 || from >= to) {
      return;
    }
    long first = Rollups.spanOf(from, Rollups.LENGTHS.get(level)).start();
    long at = from;
    for (R rollup : finder.startingIn(level, new Interval(first, to))) {
      if (onlyArchives && !rollup.stored().isArchive()) {
        continue;
      }
      for (Interval span : partsOf(rollup, from, to)) {
        cover(level - 1, at, span.start());
        coverWith(rollup, level, span.start(), span.end());
        at = span.end();
      }
    }
    cover(level - 1, at, to);
  }

  /** An hour keeps no rows. */
  private void coverWithRows(int level, long from, long to) {
    if (level == 0 || from >= to) {
      return;
    }
    long first = Rollups.spanOf(from, Rollups.LENGTHS.get(level)).start();
    long at = from;
    for (R rollup : finder.startingIn(level, new Interval(first, to))) {
      for (L layer : rollup.layers()) {
        if (layer.keepsRows() && keyFilter().skipsSlots()) {
          for (Interval part : partsOf(rollup, from, to)) {
            if (level < MONTHS || !suitsDays(part)) {
              coverWithRows(level - 1, at, part.start());
              choices.read(rollup, layer, part);
              at = part.end();
            }
          }
        }
      }
    }
    coverWithRows(level - 1, at, to);
  }

  /**
   * Whether some times are short, and their days keep all their rows. Many keys share a page there,
   * while in a month each key's last day has pages of its own.
   */
  private boolean suitsDays(Interval times) {
    long first = Rollups.spanOf(times.start(), Rollups.DAY).start();
    return Rollups.lengthOf(times) <= FEW_DAYS * Rollups.DAY
        && Rollups.lengthOf(times)
            == finder.startingIn(MONTHS - 1, new Interval(first, times.end())).stream()
                .filter(day -> day.stored().keepsRows())
                .flatMap(day -> partsOf(day, times.start(), times.end()).stream())
                .mapToLong(Rollups::lengthOf)
                .sum();
  }

  /** What a rollup answers for between two times. */
  private List<Interval> partsOf(R rollup, long from, long to) {
    Interval times = rollup.stored().times();
    long start = Math.max(from, times.start());
    long end = Math.min(to, times.end());
    List<Interval> parts = new ArrayList<>(1);
    for (long hole : rollup.stored().holes()) {
      if (start < Math.min(hole, end)) {
        parts.add(new Interval(start, Math.min(hole, end)));
      }
      start = Math.max(start, hole + schema.segmentGranularity().millis());
    }
    if (start < end) {
      parts.add(new Interval(start, end));
    }
    return parts;
  }

  /** Where a boundary is too fine for a rollup, one step of time is left to the shorter ones. */
  private void coverWith(R rollup, int level, long from, long to) {
    long finest = Long.MAX_VALUE;
    for (L layer : rollup.layers()) {
      if (layer.shape().grainMillis() < finest && canRead(layer)) {
        finest = layer.shape().grainMillis();
      }
    }
    if (finest == Long.MAX_VALUE || isStale(rollup)) {
      cover(level - 1, from, to);
      return;
    }
    long bucket = schema.segmentGranularity().millis();
    long shorter = level == 0 ? 0 : Rollups.LENGTHS.get(level - 1);
    long step = Math.max(finest, Math.max(shorter, bucket));
    // For the sake of one end, a long rollup is not read at a finer grain throughout.
    long endGrain = shorter > bucket && !rollup.stored().isArchive() ? step : finest;
    long start = from;
    long alignment = 0;
    for (long at = from; start < to; ) {
      if (at % (at == from || at == to ? endGrain : finest) != 0) {
        long cell = at - Math.floorMod(at, step);
        read(rollup, start, cell, alignment);
        cover(level - 1, Math.max(start, cell), Math.min(to, cell + step));
        start = cell + step;
        at = start;
        alignment = 0;
      } else if (at == to) {
        read(rollup, start, to, alignment);
        start = to;
      } else {
        alignment = gcd(alignment, at);
        at = Math.min(to, boundaryAfter.applyAsLong(at));
      }
    }
  }

  /**
   * A query on some of the table's slots asks only their stores, and others may have the layer. A
   * filter whose keys lie in every slot may read it, as nodes of protocol 4 also decide.
   */
  private boolean canRead(L layer) {
    return !layer.keepsRows()
        && select.canRead(layer.shape())
        && (!layer.ownKey() || !keyFilter().skipsSlots());
  }

  /** It goes by the query's slots, and not a request's, so that all requests agree. */
  private boolean isStale(R rollup) {
    long stale = rollup.stored().staleSlots();
    return stale != 0 && (stale & keyFilter().slotsToRead()) != 0;
  }

  private KeyFilter keyFilter() {
    if (keyFilter == null) {
      keyFilter = select.keyFilter(params, schema.keyColumn());
    }
    return keyFilter;
  }

  /**
   * Chooses the smallest layer that fits, unless the query can look another's own key up. Every
   * boundary between the two times is a multiple of {@code alignment}.
   */
  private void read(R rollup, long from, long to, long alignment) {
    L best = null;
    for (L layer : from < to ? rollup.layers() : List.<L>of()) {
      long grain = layer.shape().grainMillis();
      if ((best == null || (seeks(layer) && !seeks(best)))
          && !layer.keepsRows()
          && (alignment % grain | from % grain | to % grain) == 0
          && canRead(layer)) {
        best = layer;
      }
    }
    if (best != null) {
      coverWithRows(MONTHS, chosenUntil, from);
      choices.read(rollup, best, new Interval(from, to));
      chosenUntil = to;
    }
  }

  private boolean seeks(L layer) {
    return layer.ownKey() && sought.contains(layer.shape().sortColumn(0));
  }

  private static long gcd(long a, long b) {
    return b == 0 ? Math.abs(a) : gcd(b, a % b);
  }
}
