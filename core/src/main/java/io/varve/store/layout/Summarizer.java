package io.varve.store.layout;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.layout.SettledFiles.Layer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one layout's {@link Summary summaries} in step with the table's files. One thread at a time
 * plans, and others write the summaries.
 *
 * <p>A bucket group is halved until each part's buckets need one grain and are small enough to
 * summarize at once. Queries read from their files whatever no summary stands for. A part is
 * summarized, or summarized again, once that has cost them about as much as the summary will.
 */
final class Summarizer {
  private static final boolean WITHIN_BUCKETS =
      System.getProperty("trial.without", "").contains("summaries");
  private static final int MIN_FILES = 3;

  /**
   * Summarizing a row costs as much as reading so many. One that none stands in for is made sooner.
   */
  private static final int COST_PER_ROW = 32;

  private static final int FIRST_COST_PER_ROW = 4;

  /** So many recent queries tell what the files cost that lack a summary. */
  private static final int SAMPLES = 4;

  private static final int HOPED_SHRINK = 8;

  /** What one summary is to be made of. */
  private record Part(Layer layer, Interval span, long grain, List<HeldFile> files, long rows) {
    boolean overlaps(Part other) {
      return layer == other.layer && span.overlaps(other.span);
    }

    Place place() {
      return new Place(layer, span);
    }
  }

  private record Place(Layer layer, Interval span) {}

  /** It has no summary if that failed. One that is not {@code whole} lacks its coarser grains. */
  private record Made(Part part, @Nullable Summary summary, boolean whole, long atNanos) {}

  /** What is known of one bucket group from its earlier turns. */
  private final class History {
    final SettledFiles settled = new SettledFiles(!layout.seeks());

    /** For each part: the rows that queries have read for want of its summary. */
    final Map<Place, Long> waste = new HashMap<>();

    long queriesSeen = Summarizer.this.queriesSeen;
  }

  private final Layout layout;
  private final Clock clock;
  private final long maxBytes;
  private final BooleanSupplier backlog;
  private final List<Made> made = new ArrayList<>();
  private final Map<Long, History> histories = new HashMap<>();
  private final GroupRota rota = new GroupRota();

  /** The parts whose summaries are being written, or wait for a thread. */
  private final List<Part> underWay = new ArrayList<>();

  private long queriesSeen;

  /** Rows mostly shrink, so more may be read than kept. It falls when a summary comes out large. */
  private volatile long maxInputRows;

  /**
   * A part with more rows may come out too large, and waste its work. So one such is tried at a
   * time.
   */
  private long safeInputRows;

  /**
   * {@code maxBytes} bounds the heap for one summary, and {@code backlog} tells whether work waits
   * for a thread.
   */
  Summarizer(Layout layout, Clock clock, long maxBytes, BooleanSupplier backlog) {
    this.backlog = backlog;
    this.layout = layout;
    this.clock = clock;
    this.maxBytes = maxBytes;
    safeInputRows = SummaryWriter.maxRows(layout, maxBytes);
    maxInputRows = HOPED_SHRINK * safeInputRows;
  }

  /**
   * Gives the work of making each summary that is due, newest first. Each must be run, and does
   * nothing new unless {@code hasRoom} agrees by then.
   */
  synchronized List<Runnable> update(LayoutPlanner.Goal goal, BooleanSupplier hasRoom) {
    TableFiles table = goal.table();
    Granularity bucket = table.schema().segmentGranularity();
    SummaryWriter writer = new SummaryWriter(layout, table.schema(), maxBytes);
    SlidingEnds ends = new SlidingEnds(layout.seeks() ? List.of() : goal.recent(), table);
    refine(ends, writer);
    histories.keySet().retainAll(table.groups().keySet());
    drop(old -> !table.groups().containsKey(groupOf(old.part, bucket).start()), bucket);
    List<Sample> samples =
        goal.recent().stream()
            .limit(SAMPLES)
            .map(query -> new Sample(query, table.schema()))
            .toList();
    List<Runnable> due = new ArrayList<>();
    for (TableFiles.Group group : rota.next(table).reversed()) {
      History history = histories.computeIfAbsent(group.span().start(), _ -> new History());
      long queries = goal.queries() - history.queriesSeen;
      history.queriesSeen = goal.queries();
      for (Part part : partsOf(group, history, goal.wants(), writer).reversed()) {
        Part ripe = ifDue(part, history, samples, queries, bucket);
        boolean grows = made.stream().noneMatch(old -> old.part.overlaps(part));
        if (ripe != null && (!grows || hasRoom.getAsBoolean())) {
          due.add(begin(ripe, () -> make(ripe, writer, ends, grows ? hasRoom : () -> true)));
        }
      }
      if (underWay.stream().anyMatch(part -> group.span().encloses(part.span))) {
        rota.again(group);
      }
    }
    queriesSeen = goal.queries();
    for (Made old : backlog.getAsBoolean() ? List.<Made>of() : made) {
      Summary fine = old.summary;
      if (fine != null && !old.whole && underWay.stream().noneMatch(old.part::overlaps)) {
        due.add(begin(old.part, () -> coarsen(old, fine, writer)));
      }
    }
    return due;
  }

  /** Drops the summaries that begin no later than some time. */
  synchronized void dropThrough(long time, Granularity bucket) {
    drop(old -> old.part.span.start() <= time, bucket);
  }

  /** The parts that a group should have. It drops the summaries that are of none. */
  private List<Part> partsOf(
      TableFiles.Group group, History history, Map<Long, Demand.Want> wants, SummaryWriter writer) {
    List<Part> parts = new ArrayList<>();
    for (NavigableMap<Long, Part> buckets :
        bucketsOf(group, history.settled, wants, writer).values()) {
      divide(group.span(), buckets, parts);
    }
    drop(
        old ->
            group.span().encloses(old.part.span)
                && (parts.stream().noneMatch(old.part::overlaps)
                    || !old.part.files.stream().allMatch(layout::reads)),
        writer.schema().segmentGranularity());
    history.waste.keySet().retainAll(parts.stream().map(Part::place).collect(Collectors.toSet()));
    return parts;
  }

  /** Counts what queries have wasted on a part, and gives what to summarize once that pays. */
  private @Nullable Part ifDue(
      Part part, History history, List<Sample> samples, long queries, Granularity bucket) {
    if (underWay.stream().anyMatch(part::overlaps)) {
      return null;
    }
    List<Made> olds = made.stream().filter(old -> old.part.overlaps(part)).toList();
    List<HeldFile> unserved = unserved(part, olds, bucket);
    long each = samples.stream().mapToLong(sample -> sample.cost(unserved)).sum();
    long wasted =
        history.waste.merge(part.place(), each * queries / Math.max(1, samples.size()), Long::sum);
    // If merges soon spoiled the last summary, the next will fare no better.
    boolean wholly =
        unserved.size() == part.files.size()
            && olds.stream()
                .allMatch(old ->
                    old.summary == null
                        || clock.nanos() - old.atNanos >= SettledFiles.AGE.toNanos());
    long cost = part.rows * (wholly ? FIRST_COST_PER_ROW : COST_PER_ROW);
    boolean mayTry =
        part.rows <= safeInputRows
            || underWay.stream().allMatch(other -> other.rows <= safeInputRows);
    if (wasted <= cost || !mayTry) {
      return null;
    }
    // A new summary lacks the files that have left the cache, which queries would have to fetch.
    List<HeldFile> loaded =
        part.files.stream().filter(file -> layout.toSummarize(file.copy()) != null).toList();
    return part.files.size() - loaded.size() < unserved.size() && !loaded.isEmpty()
        ? new Part(part.layer, part.span, part.grain, loaded, part.rows)
        : null;
  }

  private static Interval groupOf(Part part, Granularity bucket) {
    return FileTiers.spanOf(part.span.start(), bucket);
  }

  private Runnable begin(Part part, Runnable work) {
    underWay.add(part);
    return () -> {
      try {
        work.run();
      } finally {
        synchronized (this) {
          underWay.remove(part);
        }
      }
    };
  }

  private void make(Part part, SummaryWriter writer, SlidingEnds ends, BooleanSupplier mayGrow) {
    // One that came out too large meanwhile says that this would too.
    if (part.rows <= maxInputRows && mayGrow.getAsBoolean()) {
      Summary summary = writer.write(part.span, part.grain, part.files);
      if (summary == null
          && part.files.stream().anyMatch(file -> layout.toSummarize(file.copy()) == null)) {
        return; // A file went while this waited, which says nothing of the part's size.
      }
      // A query that seeks gains most from the finest grain, so every part gets that first.
      boolean whole = summary == null || !layout.seeks() || !backlog.getAsBoolean();
      if (summary != null && whole) {
        summary = writer.coarsened(summary);
        ends.refine(summary, writer);
      }
      install(new Made(part, summary, whole, clock.nanos()), writer.schema().segmentGranularity());
    }
  }

  /** One that was dropped while this waited may have been freed. */
  private void coarsen(Made old, Summary fine, SummaryWriter writer) {
    synchronized (this) {
      if (!made.contains(old)) {
        return;
      }
    }
    Made whole = new Made(old.part, writer.coarsened(fine), true, old.atNanos);
    install(whole, writer.schema().segmentGranularity());
  }

  private synchronized void install(Made next, Granularity bucket) {
    Part part = next.part;
    if (next.summary == null) {
      // Well below, or a merge of a few rows would leave the part whole, and never tried again.
      maxInputRows =
          Math.clamp(part.rows / 4 * 3, SummaryWriter.maxRows(layout, maxBytes), maxInputRows);
    } else {
      safeInputRows = Math.max(safeInputRows, part.rows + part.rows / 8);
    }
    History history = histories.get(groupOf(part, bucket).start());
    if (history != null) {
      history.waste.remove(part.place());
    }
    made.removeIf(old -> old.part.overlaps(part));
    made.add(next);
    publish(groupOf(part, bucket), bucket);
  }

  private void refine(SlidingEnds ends, SummaryWriter writer) {
    for (Made each : made) {
      if (each.summary != null) {
        ends.refine(each.summary, writer);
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
        Set<Long> changed = GroupCover.changedBuckets(old.part.files, present::contains, bucket);
        old.part.files.stream()
            .filter(file -> !changed.contains(bucket.floor(file.minTime())))
            .forEach(served::add);
      }
    }
    return part.files.stream().filter(file -> !served.contains(file)).toList();
  }

  /** Tells what one query would spend on files. */
  private final class Sample {
    private final LayoutQuery query;
    private final long slots;
    private final Scan scan;

    Sample(LayoutQuery query, TableSchema schema) {
      this.query = query;
      slots = query.select().keyFilter(query.params(), schema.keyColumn()).slotsToRead();
      scan = query.select().open(query.params(), Limits.NONE);
    }

    long cost(List<HeldFile> files) {
      long rows = 0;
      for (HeldFile file : files) {
        Segment segment = layout.toSummarize(file.copy());
        if (segment != null
            && (file.slots() & slots) != 0
            && query.reads(new Interval(file.minTime(), file.maxTime() + 1))) {
          // A list of keys costs a search for each, and their slots tell about how many there are.
          int searches = layout.keyed() ? Long.bitCount(file.slots() & slots) : 1;
          rows +=
              (long) searches * Layout.ROWS_PER_FILE
                  + scan.cost(layout.rowsOf(file.copy(), segment));
        }
      }
      return rows;
    }
  }

  private void drop(Predicate<Made> unwanted, Granularity bucket) {
    for (Made old : made.stream().filter(unwanted).toList()) {
      made.remove(old);
      publish(groupOf(old.part, bucket), bucket);
    }
  }

  private void publish(Interval group, Granularity bucket) {
    List<Summary> summaries = new ArrayList<>();
    for (Made each : made) {
      if (each.summary != null && group.encloses(each.part.span)) {
        summaries.add(each.summary);
      }
    }
    layout.setSummaries(group.start(), summaries, bucket);
  }

  /**
   * A part for each wanted bucket that has settled files, unless they are too much to read. A file
   * that has left the cache still counts if a summary stands for it.
   */
  private Map<Layer, NavigableMap<Long, Part>> bucketsOf(
      TableFiles.Group group,
      SettledFiles settled,
      Map<Long, Demand.Want> wants,
      SummaryWriter writer) {
    Granularity bucket = writer.schema().segmentGranularity();
    Set<CachedSegment> summarized =
        made.stream()
            .filter(old -> old.summary != null && group.span().encloses(old.part.span))
            .flatMap(old -> old.part.files.stream().map(HeldFile::copy))
            .filter(copy -> layout.toSummarize(copy) == null)
            .collect(Collectors.toSet());
    Map<Long, RollupQuery> estimators = new HashMap<>();
    Map<Layer, NavigableMap<Long, Part>> buckets = new EnumMap<>(Layer.class);
    group
        .byBucket()
        .forEach((start, inBucket) -> {
          Demand.Want want = wants.get(start);
          if (want == null) {
            return;
          }
          // A query that seeks reads an end from few files, and any other from all of them.
          long needed = layout.seeks() ? want.groups() : Math.min(want.groups(), want.ends());
          long grain = Math.max(needed, Math.min(Grains.MINUTE, bucket.millis()));
          RollupQuery estimator = estimators.computeIfAbsent(grain, writer::query);
          settled
              .of(inBucket, clock.nanos())
              .forEach((layer, all) -> {
                List<HeldFile> files = new ArrayList<>();
                long rows = 0;
                for (HeldFile file : all) {
                  Segment segment = layout.toSummarize(file.copy());
                  if (segment != null) {
                    files.add(file);
                    rows += estimator.cost(layout.rowsOf(file.copy(), segment));
                  } else if (summarized.contains(file.copy())) {
                    files.add(file);
                  }
                }
                if (!files.isEmpty() && rows <= maxInputRows) {
                  Part part = new Part(layer, bucket.bucketOf(start), grain, files, rows);
                  buckets.computeIfAbsent(layer, _ -> new TreeMap<>()).put(start, part);
                }
              });
        });
    settled.endRound();
    return buckets;
  }

  private void divide(Interval span, NavigableMap<Long, Part> buckets, List<Part> parts) {
    Collection<Part> inside = buckets.subMap(span.start(), span.end()).values();
    List<HeldFile> files = inside.stream().flatMap(part -> part.files.stream()).toList();
    if (files.size() < MIN_FILES) {
      return;
    }
    long rows = inside.stream().mapToLong(Part::rows).sum();
    Part first = inside.iterator().next();
    if (!(WITHIN_BUCKETS && inside.size() > 1) && rows <= maxInputRows && inside.stream().allMatch(part -> part.grain == first.grain)) {
      parts.add(new Part(first.layer, span, first.grain, files, rows));
    } else {
      long middle = span.start() + (span.end() - span.start()) / 2;
      divide(new Interval(span.start(), middle), buckets, parts);
      divide(new Interval(middle, span.end()), buckets, parts);
    }
  }
}
