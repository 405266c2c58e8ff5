package io.varve.store.layout;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.segment.Segment;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.HeldFile;
import io.varve.store.image.TableImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from one layout's queries whether it is chosen, and what it should have. One thread at a
 * time reviews it, and any may read the outcome.
 */
final class LayoutPlanner {
  /** A layout is chosen by so many queries, none more than {@link #CANDIDATE_IDLE} apart. */
  static final int MIN_QUERIES = 8;

  private static final Duration CANDIDATE_IDLE = Duration.ofMinutes(1);

  /** What a layout should have, as of its last review. */
  record Goal(
      TableFiles table, Map<Long, Demand.Want> wants, List<LayoutQuery> recent, long queries) {}

  final Layout layout;
  final Summarizer summarizer;
  final LayoutValue value;

  private final Demand demand;
  private final GroupRota rota = new GroupRota();

  /** Where the search for extras that are no longer wanted has got to. */
  private Iterator<Map.Entry<CachedSegment, FileExtras>> unchecked = Collections.emptyIterator();

  /** The buckets that credit has paid for. Their later files cost none. */
  private final Set<Long> paid = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Goal goal;
  private final AtomicLong queries = new AtomicLong();
  private volatile long usedAtNanos;

  LayoutPlanner(Layout layout, Clock clock, long workBytes, BooleanSupplier backlog) {
    this.layout = layout;
    demand = new Demand(layout.seeks());
    summarizer = new Summarizer(layout, clock, workBytes, backlog);
    usedAtNanos = clock.nanos();
    value = new LayoutValue(usedAtNanos);
  }

  /** Takes in the latest queries. Tells whether there were any, and the layout is chosen. */
  boolean review(long now) {
    Layout.Traffic traffic = layout.takeTraffic();
    TableImage image = traffic.image();
    queries.addAndGet(traffic.queries());
    long meanRows = layout.rowsRead() / Math.max(1, queries.get());
    value.update(traffic.queries(), meanRows, layout.bytes() > 0, now);
    if (image != null) {
      usedAtNanos = now;
    }
    if (image != null && queries.get() >= MIN_QUERIES) {
      List<LayoutQuery> samples = traffic.samples();
      Goal last = goal;
      TableFiles table =
          TableFiles.of(
              image,
              span -> wanted(span, samples),
              layout::reads,
              layout.followSlots(samples) || last == null ? null : last.table);
      Map<Long, Demand.Want> wants = demand.update(samples, table, now);
      paid.retainAll(wants.keySet());
      goal = new Goal(table, wants, samples, queries.get());
    }
    dropUnwantedExtras();
    return image != null && goal != null;
  }

  private void dropUnwantedExtras() {
    if (!unchecked.hasNext()) {
      unchecked = layout.files().entrySet().iterator();
    }
    for (int left = GroupRota.FILES_EACH_REVIEW; left > 0 && unchecked.hasNext(); left--) {
      Map.Entry<CachedSegment, FileExtras> each = unchecked.next();
      if (each.getKey().opened() == null
          || planFor(each.getValue().rows().segment()).steps().isEmpty()) {
        layout.setExtras(each.getKey(), null);
      }
    }
  }

  /** Lets go of at least so many bytes, or all that it has. Its oldest buckets go first. */
  void shed(long bytes) {
    Granularity bucket = Objects.requireNonNull(goal).table.schema().segmentGranularity();
    NavigableMap<Long, Long> sizes = new TreeMap<>();
    layout.summaries().forEach(each -> sizes.merge(each.span().start(), each.bytes(), Long::sum));
    for (FileExtras extras : layout.files().values()) {
      sizes.merge(bucket.floor(extras.rows().minTime()), extras.bytes(), Long::sum);
    }
    long through = Long.MIN_VALUE;
    for (long left = bytes; left > 0 && !sizes.isEmpty(); ) {
      Map.Entry<Long, Long> oldest = sizes.pollFirstEntry();
      through = oldest.getKey();
      left -= oldest.getValue();
    }
    long last = through;
    paid.removeIf(start -> start <= last);
    summarizer.dropThrough(last, bucket);
    layout
        .files()
        .forEach((copy, extras) -> {
          if (bucket.floor(extras.rows().minTime()) <= last) {
            layout.setExtras(copy, null);
          }
        });
  }

  private boolean wanted(Interval span, List<LayoutQuery> samples) {
    Goal last = goal;
    return samples.stream().anyMatch(query -> query.reads(span))
        || (last != null
            && !last.table.byBucket().subMap(span.start(), span.end()).isEmpty()
            && last.wants.keySet().stream().anyMatch(span::contains));
  }

  @Nullable Goal goal() {
    return goal;
  }

  long queries() {
    return queries.get();
  }

  Duration idle(long now) {
    return Duration.ofNanos(now - usedAtNanos);
  }

  boolean forgotten(long now) {
    return idle(now).compareTo(goal == null ? CANDIDATE_IDLE : Demand.BUCKET_MEMORY) > 0;
  }

  FileExtras.Plan planFor(Segment segment) {
    Goal current = goal;
    if (current == null) {
      return FileExtras.Plan.NOTHING;
    }
    Granularity bucket = current.table.schema().segmentGranularity();
    Demand.Want want = current.wants.get(bucket.floor(segment.minTime()));
    return FileDeriver.plan(layout, want, bucket.millis(), segment);
  }

  /** Whether a loaded file's extras differ from what it should have, and can be afforded. */
  @SuppressWarnings("ReferenceEquality") // A file that was loaded again is another object.
  boolean lacks(CachedSegment copy, Segment segment) {
    FileExtras extras = layout.files().get(copy);
    FileExtras.Plan plan = planFor(segment);
    boolean current =
        extras == null
            ? plan.steps().isEmpty()
            : extras.plan().equals(plan) && extras.rows().segment() == segment;
    return !current && (isPaid(segment) || layout.hasCredit());
  }

  boolean isPaid(Segment segment) {
    Goal current = goal;
    return current != null
        && paid.contains(current.table.schema().segmentGranularity().floor(segment.minTime()));
  }

  /**
   * Some of the large files that lack something and have room for it, newest first. Each comes up
   * within a few calls.
   */
  List<CachedSegment> lacking(Goal current, Predicate<Segment> fits) {
    List<CachedSegment> lacking = new ArrayList<>();
    for (TableFiles.Group group : rota.next(current.table).reversed()) {
      int before = lacking.size();
      group
          .byBucket()
          .descendingMap()
          .forEach((start, files) -> {
            if (current.wants.containsKey(start)) {
              addLacking(start, files, fits, lacking);
            }
          });
      if (lacking.size() > before) {
        rota.again(group);
      }
    }
    return lacking;
  }

  /** A bucket that lacks nothing is paid for. */
  private void addLacking(
      long bucket, List<HeldFile> files, Predicate<Segment> fits, List<CachedSegment> out) {
    boolean whole = true;
    for (HeldFile file : files) {
      Segment segment = layout.toRollUp(file.copy());
      if (segment != null && lacks(file.copy(), segment) && fits.test(segment)) {
        out.add(file.copy());
      }
      whole &=
          segment != null
              && (layout.files().containsKey(file.copy()) || planFor(segment).steps().isEmpty());
    }
    if (whole) {
      paid.add(bucket);
    }
  }
}
