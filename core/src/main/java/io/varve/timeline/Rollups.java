package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import io.varve.timeline.index.Patch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's stored rollups. Each span has at most one, and builds do not overlap.
 *
 * @param built sorted by the length of their spans, and then by time
 * @param builds those that are being built, without layers, in the same order
 * @param chosen what stores have asked for, beside the declared projections
 */
public record Rollups(List<StoredRollup> built, List<StoredRollup> builds, List<Chosen> chosen) {
  /** The lengths that a span may have: an hour, a day and a month of 32 days. */
  public static final List<Long> LENGTHS =
      List.of(Granularity.HOUR.millis(), Granularity.DAY.millis(), 32 * Granularity.DAY.millis());

  public static final long DAY = LENGTHS.get(1);
  public static final long MONTH = LENGTHS.getLast();

  /** The most rows that a rollup keeps as they are. More would take too long to write again. */
  public static final long MOST_KEPT_ROWS = 256_000_000;

  /** Beyond every stored time, and far enough from the ends of a long to be rounded. */
  public static final long FAR = 3L << 61;

  public static final Comparator<Interval> SPANS =
      Comparator.comparingLong(Rollups::lengthOf).thenComparingLong(Interval::start);

  private static final Order<Interval, StoredRollup> ORDER =
      new Order<>(StoredRollup::span, (rollup, span) -> SPANS.compare(rollup.span(), span));

  public static final Rollups NONE = new Rollups(List.of(), List.of(), List.of());

  /**
   * What is wanted in the rollups of some times.
   *
   * @param projection null for the rows themselves
   * @param askedAt on the lease clock
   * @param until null if it is wanted in all times to come
   */
  public record Chosen(
      @Nullable Projection projection,
      long from,
      long askedAt,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long until) {
    public static Chosen of(@Nullable Projection projection, Interval times, long askedAt) {
      return new Chosen(
          projection, times.start(), askedAt, times.end() == Long.MAX_VALUE ? null : times.end());
    }

    public Interval times() {
      return new Interval(from, Objects.requireNonNullElse(until, Long.MAX_VALUE));
    }

    /** A month is not built for the sake of a few days of the past. */
    public boolean isWantedIn(Interval span) {
      return until == null ? from < span.end() : times().encloses(span);
    }
  }

  /** How they differ from earlier ones. */
  record Changes(
      Patch<Interval, StoredRollup> built,
      Patch<Interval, StoredRollup> builds,
      List<Chosen> chosen) {
    static @Nullable Changes between(Rollups older, Rollups newer) {
      Changes changes =
          new Changes(
              Patch.between(older.builtIndex(), newer.builtIndex()),
              Patch.between(older.buildIndex(), newer.buildIndex()),
              newer.chosen);
      boolean same =
          changes.built.changesNothing()
              && changes.builds.changesNothing()
              && older.chosen.equals(newer.chosen);
      return same ? null : changes;
    }

    Rollups applyTo(Rollups older) {
      return new Rollups(
          built.applyTo(older.builtIndex()), builds.applyTo(older.buildIndex()), chosen);
    }
  }

  public Rollups {
    built = Index.of(ORDER, built);
    builds = Index.of(ORDER, builds);
  }

  /** The span of some length that holds a time. Spans are aligned to the epoch. */
  public static Interval spanOf(long time, long length) {
    long start = time - Math.floorMod(time, length);
    return new Interval(start, start + length);
  }

  public static long lengthOf(Interval span) {
    return span.end() - span.start();
  }

  /** The rollups and builds whose spans hold a time. */
  public List<StoredRollup> over(long time) {
    List<StoredRollup> found = new ArrayList<>(0);
    for (long length : LENGTHS) {
      for (Index<Interval, StoredRollup> index : List.of(builtIndex(), buildIndex())) {
        StoredRollup rollup = index.find(spanOf(time, length));
        if (rollup != null) {
          found.add(rollup);
        }
      }
    }
    return found;
  }

  /** Only the built ones that overlap an interval, which are all that its readers need. */
  public Rollups readIn(Interval interval) {
    return new Rollups(
        built.stream().filter(rollup -> rollup.span().overlaps(interval)).toList(),
        List.of(),
        List.of());
  }

  /** The {@link Archives} that overlap some times, oldest first. */
  public List<StoredRollup> archivesIn(Interval times) {
    Index<Interval, StoredRollup> all = builtIndex();
    long from = Math.clamp(times.start(), -FAR, FAR);
    long to = Math.clamp(times.end(), -FAR, FAR);
    return from >= to
        ? List.of()
        : all.between(spanOf(from, DAY), new Interval(to, to + DAY)).stream()
            .filter(StoredRollup::isArchive)
            .toList();
  }

  /** Only those archives. A reader of rows needs them, to know what it would lack. */
  public Rollups onlyArchivesIn(Interval times) {
    return NONE.withBuilt(archivesIn(times));
  }

  public Rollups withBuilt(List<StoredRollup> others) {
    return new Rollups(others, builds, chosen);
  }

  public Rollups withBuilds(List<StoredRollup> others) {
    return new Rollups(built, others, chosen);
  }

  public Rollups withChosen(List<Chosen> others) {
    return new Rollups(built, builds, others);
  }

  public Index<Interval, StoredRollup> builtIndex() {
    return Index.of(ORDER, built);
  }

  public Index<Interval, StoredRollup> buildIndex() {
    return Index.of(ORDER, builds);
  }
}
