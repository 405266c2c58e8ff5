package io.varve.store.layout;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.IndexedSegment;
import io.varve.segment.Rollup;
import io.varve.segment.RollupSet;
import io.varve.segment.Segment;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.HeldFile;
import io.varve.store.image.Shelver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one layout's {@link Summary summaries} in step with the table's files. For one thread.
 *
 * <p>A shelf is halved until each part's buckets need one grain and are small enough to summarize
 * at once. Queries read from their files whatever no summary stands for. A part is summarized, or
 * summarized again, once that has cost them about as much as the summary will.
 */
final class Summarizer {
  /** A younger file is likely to be merged before a summary of it has paid. */
  static final Duration SETTLED = Duration.ofSeconds(20);

  private static final Duration SETTLED_IF_LARGE = Duration.ofSeconds(3);
  private static final long LARGE_ROWS = 1_000_000;
  private static final int MIN_FILES = 3;

  /** Summarizing a row costs as much as reading so many. A first summary is made sooner. */
  private static final int COST_PER_ROW = 32;

  private static final int FIRST_COST_PER_ROW = 4;

  /** So many recent queries tell what the files cost that lack a summary. */
  private static final int SAMPLES = 4;

  /** The heap that making a summary takes, for each of its rows. */
  private static final int WORK_BYTES_PER_ROW = 200;

  private static final int HOPED_SHRINK = 8;

  /** What one summary is to be made of. */
  private record Part(Interval span, long grain, List<HeldFile> files, long rows) {}

  /** It has no summary if that failed. */
  private record Made(Part part, @Nullable Summary summary) {}

  private final Layout layout;
  private final Clock clock;
  private final long maxBytes;
  private final List<Made> made = new ArrayList<>();

  /** By the span of a part: the rows that queries have read for want of its summary. */
  private final Map<Interval, Long> waste = new HashMap<>();

  private long queriesSeen;
  private @Nullable Map<CachedSegment, Long> firstSeen;

  /** Rows mostly shrink, so more may be read than kept. It falls when a summary comes out large. */
  private long maxInputRows;

  /** {@code maxBytes} bounds the heap that it works in. */
  Summarizer(Layout layout, Clock clock, long maxBytes) {
    this.layout = layout;
    this.clock = clock;
    this.maxBytes = maxBytes;
    maxInputRows = HOPED_SHRINK * maxRows();
  }

  /** Makes the summaries that are due, newest first, while {@code hasRoom} agrees. */
  void update(Keeper.Goal goal, BooleanSupplier hasRoom) {
    TableFiles table = goal.table();
    Granularity bucket = table.schema().segmentGranularity();
    NavigableMap<Long, Part> buckets = bucketsOf(table, goal.wants());
    List<Part> parts = new ArrayList<>();
    buckets.keySet().stream()
        .map(start -> Shelver.spanOf(start, bucket))
        .distinct()
        .forEach(shelf -> divide(shelf, buckets, parts));
    drop(old -> parts.stream().noneMatch(part -> part.span.overlaps(old.part.span)), bucket);
    waste.keySet().retainAll(parts.stream().map(Part::span).collect(Collectors.toSet()));
    long queries = goal.queries() - queriesSeen;
    queriesSeen = goal.queries();
    List<Sample> samples =
        goal.recent().stream().limit(SAMPLES).map(ask -> new Sample(ask, table.schema())).toList();
    for (Part part : parts.reversed()) {
      List<Made> olds = made.stream().filter(old -> old.part.span.overlaps(part.span)).toList();
      List<HeldFile> unserved = unserved(part, olds, bucket);
      long each = samples.stream().mapToLong(sample -> sample.cost(unserved)).sum();
      long wasted = waste.merge(part.span, each * queries / Math.max(1, samples.size()), Long::sum);
      long cost = part.rows * (olds.isEmpty() ? FIRST_COST_PER_ROW : COST_PER_ROW);
      if (wasted > cost && (!olds.isEmpty() || hasRoom.getAsBoolean())) {
        Summary summary = summarize(part, table.schema());
        waste.remove(part.span);
        made.removeAll(olds);
        made.add(new Made(part, summary));
        publish(Shelver.spanOf(part.span.start(), bucket), bucket);
      }
    }
  }

  /** A part's files that queries read one by one, and would not with a new summary. */
  private static List<HeldFile> unserved(Part part, List<Made> olds, Granularity bucket) {
    Set<HeldFile> present = new HashSet<>(part.files);
    Set<HeldFile> served = new HashSet<>();
    for (Made old : olds) {
      // What failed is not tried again as it was.
      if (old.summary == null ? old.part.span.equals(part.span) : old.part.grain <= part.grain) {
        Set<Long> changed = ShelfCover.changedBuckets(old.part.files, present::contains, bucket);
        old.part.files.stream()
            .filter(file -> !changed.contains(bucket.floor(file.minTime())))
            .forEach(served::add);
      }
    }
    return part.files.stream().filter(file -> !served.contains(file)).toList();
  }

  /** Tells what one query would spend on files. */
  private final class Sample {
    private final Interval window;
    private final long slots;
    private final Scan scan;

    Sample(Ask ask, TableSchema schema) {
      window = ask.window();
      slots = ask.select().slots(ask.params(), schema.keyColumn());
      scan = ask.select().open(ask.params(), Limits.NONE);
    }

    long cost(List<HeldFile> files) {
      long rows = 0;
      for (HeldFile file : files) {
        Segment segment = file.copy().segment;
        if (segment != null
            && (file.slots() & slots) != 0
            && window.overlaps(new Interval(file.minTime(), file.maxTime() + 1))) {
          rows += Layout.ROWS_PER_FILE + scan.cost(layout.rowsOf(file.copy(), segment));
        }
      }
      return rows;
    }
  }

  private void drop(Predicate<Made> unwanted, Granularity bucket) {
    for (Made old : made.stream().filter(unwanted).toList()) {
      made.remove(old);
      publish(Shelver.spanOf(old.part.span.start(), bucket), bucket);
    }
  }

  private void publish(Interval shelf, Granularity bucket) {
    List<Summary> summaries = new ArrayList<>();
    for (Made each : made) {
      if (each.summary != null && shelf.encloses(each.part.span)) {
        summaries.add(each.summary);
      }
    }
    layout.setSummaries(shelf.start(), summaries, bucket);
  }

  /** A part for each wanted bucket that has settled files, unless they are too much to read. */
  private NavigableMap<Long, Part> bucketsOf(TableFiles table, Map<Long, Demand.Want> wants) {
    Granularity bucket = table.schema().segmentGranularity();
    Map<CachedSegment, Long> seen = new HashMap<>();
    Map<Long, RollupQuery> estimators = new HashMap<>();
    NavigableMap<Long, Part> buckets = new TreeMap<>();
    wants.forEach((start, want) -> {
      // A query that seeks reads an end from few files, and any other from all of them.
      long needed = layout.seeks() ? want.groups() : Math.min(want.groups(), want.ends());
      long grain = Math.max(needed, Math.min(Grains.MINUTE, bucket.millis()));
      RollupQuery estimator = estimators.computeIfAbsent(grain, _ -> query(table.schema(), grain));
      List<HeldFile> files = new ArrayList<>();
      long rows = 0;
      for (HeldFile file : table.in(start)) {
        Segment segment = file.copy().segment;
        if (settled(file, seen) && segment != null) {
          files.add(file);
          rows += estimator.cost(layout.rowsOf(file.copy(), segment));
        }
      }
      if (!files.isEmpty() && rows <= maxInputRows) {
        buckets.put(start, new Part(bucket.bucketOf(start), grain, files, rows));
      }
    });
    firstSeen = seen;
    return buckets;
  }

  private boolean settled(HeldFile file, Map<CachedSegment, Long> seen) {
    long now = clock.nanos();
    // Most of a table is old, and nothing more is known at first.
    long since =
        firstSeen == null ? now - SETTLED.toNanos() : firstSeen.getOrDefault(file.copy(), now);
    seen.put(file.copy(), since);
    return now - since >= (file.rows() >= LARGE_ROWS ? SETTLED_IF_LARGE : SETTLED).toNanos();
  }

  private long maxRows() {
    return maxBytes / WORK_BYTES_PER_ROW;
  }

  private void divide(Interval span, NavigableMap<Long, Part> buckets, List<Part> parts) {
    Collection<Part> inside = buckets.subMap(span.start(), span.end()).values();
    List<HeldFile> files = inside.stream().flatMap(part -> part.files.stream()).toList();
    if (files.size() < MIN_FILES) {
      return;
    }
    long rows = inside.stream().mapToLong(Part::rows).sum();
    long grain = inside.iterator().next().grain;
    if (rows <= maxInputRows && inside.stream().allMatch(part -> part.grain == grain)) {
      parts.add(new Part(span, grain, files, rows));
    } else {
      long middle = span.start() + (span.end() - span.start()) / 2;
      divide(new Interval(span.start(), middle), buckets, parts);
      divide(new Interval(middle, span.end()), buckets, parts);
    }
  }

  private @Nullable Summary summarize(Part part, TableSchema schema) {
    List<Segment> segments = new ArrayList<>();
    for (HeldFile file : part.files) {
      Segment segment = file.copy().segment;
      if (segment == null) {
        return null;
      }
      segments.add(segment);
    }
    Consumer<Scan> files =
        scan -> {
          for (int i = 0; i < segments.size(); i++) {
            List<DerivedRollup> derived = layout.rollupsOf(part.files.get(i).copy());
            segments.get(i).readOnce(own -> scan.add(new IndexedSegment(own, derived, null)));
          }
        };
    DerivedRollup finest = query(schema, part.grain).run(files, 0, 0);
    if (finest == null) {
      maxInputRows = Math.clamp(part.rows - 1, maxRows(), maxInputRows);
      return null;
    }
    List<DerivedRollup> rollups = new ArrayList<>(List.of(finest));
    long bucket = schema.segmentGranularity().millis();
    for (long grain = above(part.grain, bucket);
        grain <= part.span.end() - part.span.start();
        grain = above(grain, bucket)) {
      RollupSet finer = new Summary(part.span, part.files, rollups.subList(0, 1)).fitting(0);
      Rollup source = finer.projections().getFirst();
      Span all = new Span(finer.minTime(), finer.maxTime());
      DerivedRollup coarser =
          query(schema, grain).run(scan -> scan.add(finer, source, all, 0, 1), 0, 0);
      if (coarser != null && coarser.rollup().rows() <= source.rows() / 4 * 3) {
        rollups.addFirst(coarser);
      }
    }
    return new Summary(part.span, part.files, rollups);
  }

  /** A query that seeks reads so few rows of a bucket that grains within it would spare little. */
  private long above(long grain, long bucket) {
    return layout.seeks() && grain < bucket ? bucket : Grains.above(grain, bucket);
  }

  private RollupQuery query(TableSchema schema, long grain) {
    return new RollupQuery(schema, layout.shape(grain), List.of(), maxRows(), maxBytes);
  }
}
