package io.varve.router.console;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.timeline.Bucket;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes pictures of the timeline, at a cost that follows the buckets that have changed. */
final class Painter {
  static final int MAX_BUCKETS = 744;
  static final int COLUMNS = 12;
  static final int MAX_LAYERS = 48;

  private static final int MIN_BUCKETS = 24;
  private static final int MAX_REPLACES = 7;
  private static final int MAX_SUMMARIES = 16 * MAX_BUCKETS;

  private final RecentReplaces replaces;

  /** Weak keys compare by identity, and an unchanged bucket is the same object in each timeline. */
  private final LoadingCache<Bucket, TimelineFrame.Summary> summaries =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_SUMMARIES)
          .executor(Runnable::run)
          .build(Painter::summarize);

  Painter(RecentReplaces replaces) {
    this.replaces = replaces;
  }

  /**
   * Paints a table.
   *
   * @param until a time in the window's last bucket; by default the latest rows up to {@code now}
   * @param focus a time in the last column; by default the window's end
   */
  TimelineFrame paint(
      Timeline timeline, String name, long now, @Nullable Long until, @Nullable Long focus) {
    TableView table = timeline.requireTable(name);
    Granularity grain = table.schema().segmentGranularity();
    Interval window =
        window(table, grain.bucketOf(until != null ? until : present(table, now)).end());
    long columns = COLUMNS * grain.millis();
    long focusEnd =
        focus == null
            ? window.end()
            : Math.clamp(grain.bucketOf(focus).end(), window.start() + columns, window.end());
    Interval focused = new Interval(focusEnd - columns, focusEnd);
    List<Bucket> earlier = table.buckets(new Interval(Long.MIN_VALUE, window.start()));
    List<Bucket> later = table.buckets(new Interval(window.end(), Long.MAX_VALUE));
    List<ReplaceLock> locks =
        timeline.locks().stream()
            .filter(lock -> lock.table().equals(name) && !lock.interval().equals(Interval.NONE))
            .toList();
    return new TimelineFrame(
        timeline.commit(),
        table.id(),
        grain.millis(),
        window,
        focused,
        earlier.isEmpty() ? null : earlier.getLast().start(),
        later.isEmpty() ? null : later.getFirst().start(),
        table.buckets(window).stream().map(summaries::get).toList(),
        table.buckets(focused).stream().map(Painter::column).toList(),
        locks.stream().map(Painter::lock).toList(),
        lineages(
            table,
            locks.stream()
                .filter(lock -> !RecentReplaces.isUndo(timeline.job(lock.job())))
                .toList()));
  }

  /** A stray row from the far future must not push today out of view. */
  private static long present(TableView table, long now) {
    long soon = now + 2 * table.schema().segmentGranularity().millis();
    List<Bucket> past = table.buckets(new Interval(Long.MIN_VALUE, soon));
    if (!past.isEmpty()) {
      return past.getLast().start();
    }
    return table.buckets().isEmpty() ? now : table.buckets().getLast().start();
  }

  private static Interval window(TableView table, long end) {
    long step = table.schema().segmentGranularity().millis();
    List<Bucket> within = table.buckets(new Interval(end - MAX_BUCKETS * step, end));
    long first = within.isEmpty() ? end : within.getFirst().start();
    return new Interval(Math.min(first, end - MIN_BUCKETS * step), end);
  }

  private List<Lineage> lineages(TableView table, List<ReplaceLock> locks) {
    return Stream.concat(
            locks.reversed().stream().map(lock -> Lineage.running(lock, table)),
            replaces.of(table, MAX_REPLACES).stream()
                .filter(done -> locks.stream().noneMatch(lock -> lock.id() == done.id())))
        .limit(MAX_REPLACES)
        .toList();
  }

  private static TimelineFrame.Summary summarize(Bucket bucket) {
    Tally all = Tally.of(bucket.committed());
    return new TimelineFrame.Summary(
        bucket.start(),
        bucket.version(),
        all.segments(),
        all.rows(),
        all.bytes(),
        bucket.pending().size());
  }

  private static TimelineFrame.Column column(Bucket bucket) {
    return new TimelineFrame.Column(
        bucket.start(),
        bucket.parentVersion(),
        Layer.latest(bucket.committed(), MAX_LAYERS),
        Layer.latest(bucket.pending(), MAX_LAYERS));
  }

  private static TimelineFrame.Lock lock(ReplaceLock lock) {
    return new TimelineFrame.Lock(
        lock.id(), lock.interval().start(), lock.interval().end(), lock.cut());
  }
}
