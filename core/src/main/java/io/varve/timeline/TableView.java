package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.schema.TableSchema;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One table at one commit. It can be serialized by itself.
 *
 * @param id never reused, not even by a table of the same name
 * @param buckets those that hold an entry, sorted by start
 * @param cuts one for each task, unless that was created under rules before version 4
 * @param announced its {@link #arrivals}, or null if it has none
 * @param committed one for each task, or null if it has none, as under rules before version 6
 * @param erased its {@link #tombstones}, or null if it has none
 * @param replaced its {@link #foreignTimes}, or null if rules before version 6 kept no account
 */
public record TableView(
    long id,
    String name,
    TableSchema schema,
    List<Bucket> buckets,
    List<StreamView> streams,
    List<Task> tasks,
    List<Flush> flushes,
    List<TaskCut> cuts,
    Width width,
    Rollups rollups,
    Inbox inbox,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Arrival> announced,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<TaskOffsets> committed,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Tombstones> erased,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval replaced) {
  public static final Order<String, TableView> ORDER = Order.by(TableView::name);

  public TableView {
    rollups = Objects.requireNonNullElse(rollups, Rollups.NONE);
    inbox = Objects.requireNonNullElse(inbox, Inbox.NONE);
    buckets = Index.of(Bucket.ORDER, buckets);
    streams = Index.of(StreamView.ORDER, streams);
    tasks = Index.of(Task.ORDER, tasks);
    flushes = Index.of(Flush.ORDER, flushes);
    cuts = Index.of(TaskCut.ORDER, Objects.requireNonNullElse(cuts, List.of()));
    width = Objects.requireNonNullElse(width, Width.FULL);
    announced = announced == null || announced.isEmpty() ? null : List.copyOf(announced);
    erased = erased == null || erased.isEmpty() ? null : List.copyOf(erased);
    committed =
        committed == null || committed.isEmpty() ? null : Index.of(TaskOffsets.ORDER, committed);
  }

  /** A table of full width, without rollups. */
  public TableView(
      long id,
      String name,
      TableSchema schema,
      List<Bucket> buckets,
      List<StreamView> streams,
      List<Task> tasks,
      List<Flush> flushes,
      List<TaskCut> cuts) {
    this(
        id,
        name,
        schema,
        buckets,
        streams,
        tasks,
        flushes,
        cuts,
        Width.FULL,
        Rollups.NONE,
        Inbox.NONE,
        List.of(),
        null,
        null,
        null);
  }

  /** A table without streams. */
  public TableView(long id, String name, TableSchema schema, List<Bucket> buckets) {
    this(id, name, schema, buckets, List.of(), List.of(), List.of(), List.of());
  }

  /** The buckets that overlap an interval, in O(log n). */
  public List<Bucket> buckets(Interval interval) {
    if (interval.start() >= interval.end()) {
      return List.of();
    }
    // Near the lowest long the floor wraps round.
    long from = Math.min(interval.start(), schema.segmentGranularity().floor(interval.start()));
    return bucketIndex().between(from, interval.end());
  }

  /**
   * Whether a job keeps seals out of a bucket. Those of a dimension table would change the input of
   * any job, so they wait for each.
   */
  public boolean holdsSealsOut(long bucket, Timeline timeline) {
    return inbox().isHeld(bucket)
        || (schema.keyed() && timeline.lockOver(name, new Interval(bucket, bucket + 1)) != null);
  }

  public @Nullable Bucket bucket(long start) {
    return bucketIndex().find(start);
  }

  /** The tasks that read a stream, without any that stands in. */
  public List<Task> tasksOf(String stream) {
    return tasks.stream().filter(task -> task.stream().equals(stream) && !task.standsIn()).toList();
  }

  public @Nullable StreamView stream(String stream) {
    return streamIndex().find(stream);
  }

  public @Nullable Task task(long task) {
    return taskIndex().find(task);
  }

  public @Nullable TaskCut cut(long task) {
    return cutIndex().find(task);
  }

  /** Whether writers are still being waited for. Ask a view that is no older than the flush. */
  public boolean flushing(long flush) {
    return flushIndex().has(flush);
  }

  /** This table with only the buckets that overlap an interval. */
  public TableView restrictedTo(Interval interval) {
    return withBuckets(buckets(interval)).withRollups(rollups.onlyArchivesIn(interval));
  }

  /** Whether a task has pending entries, or has yet to read again what an earlier one showed. */
  public boolean mayHaveLiveRows() {
    return (!schema.hasIdentity() && tasks.stream().anyMatch(Task::inherits))
        || buckets.stream().anyMatch(bucket -> !bucket.pending().isEmpty());
  }

  /** Whether answers that count live rows are partial, even if they have all that the cuts name. */
  public boolean lacksLiveRows() {
    if (schema.hasIdentity()) {
      return false;
    }
    return cuts.stream().anyMatch(cut -> cut.behind() || cut.silent())
        || (cuts.size() < tasks.size() && mayHaveLiveRows());
  }

  public boolean holdsAStream() {
    return streams().stream().anyMatch(StreamView::held);
  }

  public TableView named(String other) {
    return other.equals(name)
        ? this
        : new TableView(
            id, other, schema, buckets, streams, tasks, flushes, cuts, width, rollups, inbox,
            announced, committed, erased, replaced);
  }

  public TableView withSchema(TableSchema other) {
    return new TableView(
        id, name, other, buckets, streams, tasks, flushes, cuts, width, rollups, inbox, announced,
        committed, erased, replaced);
  }

  public TableView with(Inbox other) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, rollups, other, announced,
        committed, erased, replaced);
  }

  public TableView withRollups(Rollups others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, others, inbox, announced,
        committed, erased, replaced);
  }

  /** Rollups stand for the rows of its own buckets, so it has none. */
  public TableView withBuckets(List<Bucket> others) {
    return new TableView(
        id,
        name,
        schema,
        others,
        streams,
        tasks,
        flushes,
        cuts,
        width,
        Rollups.NONE,
        inbox,
        announced,
        committed,
        erased,
        replaced);
  }

  /** Visits the buckets that differ from an earlier view's, in time proportional to them. */
  public void forEachChangedBucket(TableView earlier, BucketVisitor visitor) {
    earlier.bucketIndex().compareWith(bucketIndex(), visitor::visit);
  }

  /** Told of a bucket that was added (no before), removed (no after) or changed. */
  public interface BucketVisitor {
    void visit(@Nullable Bucket before, @Nullable Bucket after);
  }

  public TableView withStreams(List<StreamView> others) {
    return new TableView(
        id, name, schema, buckets, others, tasks, flushes, cuts, width, rollups, inbox, announced,
        committed, erased, replaced);
  }

  public TableView withTasks(List<Task> others) {
    return new TableView(
        id, name, schema, buckets, streams, others, flushes, cuts, width, rollups, inbox, announced,
        committed, erased, replaced);
  }

  public TableView withFlushes(List<Flush> others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, others, cuts, width, rollups, inbox, announced,
        committed, erased, replaced);
  }

  public TableView withWidth(Width other) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, other, rollups, inbox, announced,
        committed, erased, replaced);
  }

  public TableView withCuts(List<TaskCut> others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, others, width, rollups, inbox,
        announced, committed, erased, replaced);
  }

  public TableView withArrivals(List<Arrival> others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, rollups, inbox, others,
        committed, erased, replaced);
  }

  public TableView withCommitted(List<TaskOffsets> others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, rollups, inbox, announced,
        others, erased, replaced);
  }

  public Index<Long, TaskOffsets> committedIndex() {
    return committed == null
        ? Index.empty(TaskOffsets.ORDER)
        : Index.of(TaskOffsets.ORDER, committed);
  }

  public TableView withTombstones(List<Tombstones> others) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, rollups, inbox, announced,
        committed, others, replaced);
  }

  /** Those that an erasure has added to least lately come first. */
  public List<Tombstones> tombstones() {
    return Objects.requireNonNullElse(erased, List.of());
  }

  /**
   * Spans the rows that came from files, from outside or from other tables in the place of events.
   * Their values may not be those of their events.
   */
  public Interval foreignTimes() {
    return Objects.requireNonNullElse(replaced, Interval.ALL);
  }

  public TableView withForeignTimes(@Nullable Interval times) {
    return new TableView(
        id, name, schema, buckets, streams, tasks, flushes, cuts, width, rollups, inbox, announced,
        committed, erased, times);
  }

  public List<Arrival> arrivals() {
    return Objects.requireNonNullElse(announced, List.of());
  }

  public Index<Long, Arrival> arrivalIndex() {
    return Index.of(Arrival.ORDER, arrivals());
  }

  public Index<Long, Bucket> bucketIndex() {
    return Index.of(Bucket.ORDER, buckets);
  }

  public Index<String, StreamView> streamIndex() {
    return Index.of(StreamView.ORDER, streams);
  }

  public Index<Long, Task> taskIndex() {
    return Index.of(Task.ORDER, tasks);
  }

  public Index<Long, Flush> flushIndex() {
    return Index.of(Flush.ORDER, flushes);
  }

  public Index<Long, TaskCut> cutIndex() {
    return Index.of(TaskCut.ORDER, cuts);
  }
}
