package io.varve.router.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.node.Identity;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows a table's visible segments and its locks. */
record TimelineRoutes(CatalogLink catalog, Identity identity) {
  private static final int MAX_SEGMENTS = 250_000;

  /** {@code openFrom} is the least version that a replace can still give to a bucket. */
  private record Listing(
      @Nullable UUID cluster,
      long tableId,
      long commit,
      long openFrom,
      List<SegmentView> segments,
      List<LockView> locks,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ArchiveView> archives) {}

  /** {@code rows} are those that it stands for. */
  private record ArchiveView(String interval, long commit, long rows, long bytes) {
    static ArchiveView of(StoredRollup it) {
      long bytes = it.files().mapToLong(each -> each.file().length()).sum();
      return new ArchiveView(it.span().toString(), it.archivedIn(), it.coveredRows(), bytes);
    }
  }

  /** Metadata does not know a pending segment's size, so it shows 0 rows and bytes. */
  private record SegmentView(
      String id,
      String interval,
      long version,
      long partition,
      String state,
      long rows,
      long bytes,
      @Nullable String parent,
      String source,
      @Nullable Long task) {}

  private record LockView(long id, String interval, long commit, @Nullable Long job) {
    static LockView of(ReplaceLock lock) {
      return new LockView(
          lock.id(), lock.interval().toString(), lock.cut(), lock.job() == 0 ? null : lock.job());
    }
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/tables/{table}/timeline?interval", Access.READ, this::get);
  }

  private CompletableFuture<HttpResponse> get(HttpRequest request) {
    String asked = request.query("interval");
    Interval interval = asked == null ? Interval.ALL : Intervals.parse(asked);
    return catalog.show(timeline -> listing(timeline, request.path("table"), interval));
  }

  private Listing listing(Timeline timeline, String name, Interval interval) {
    TableView table = timeline.requireTable(name);
    List<Bucket> buckets = table.buckets(interval);
    long count =
        buckets.stream().mapToLong(b -> (long) b.committed().size() + b.pending().size()).sum();
    if (count > MAX_SEGMENTS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "That is %d segments, and one answer lists %d; give a shorter ?interval="
              .formatted(count, MAX_SEGMENTS));
    }
    List<SegmentView> segments = new ArrayList<>();
    for (Bucket bucket : buckets) {
      String span = table.schema().segmentGranularity().bucketOf(bucket.start()).toString();
      Stream.concat(bucket.committed().stream(), bucket.pending().stream())
          .forEach(entry -> segments.add(view(name, bucket, span, entry)));
    }
    List<LockView> locks =
        timeline.locks().stream()
            .filter(lock -> lock.table().equals(name) && lock.interval().overlaps(interval))
            .map(LockView::of)
            .toList();
    long openFrom =
        timeline.locks().stream()
            .filter(lock -> lock.table().equals(name) && !lock.interval().equals(Interval.NONE))
            .mapToLong(ReplaceLock::id)
            .min()
            .orElse(timeline.commit() + 1);
    return new Listing(
        identity.cluster(),
        table.id(),
        timeline.commit(),
        openFrom,
        segments,
        locks,
        table.rollups().archivesIn(interval).stream().map(ArchiveView::of).toList());
  }

  private static SegmentView view(String table, Bucket bucket, String span, Entry entry) {
    StoredSegment data = entry.data();
    return new SegmentView(
        bucket.idOf(table, entry),
        span,
        bucket.version(),
        entry.partition(),
        data == null ? "pending" : "committed",
        data == null ? 0 : data.summary().rows(),
        data == null ? 0 : data.file().length(),
        bucket.parentOf(table, entry),
        TableDefinition.label(entry.source()),
        entry.owner() == 0 ? null : entry.owner());
  }
}
