package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Archives;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Reopening;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@link Archives}. An archive covers no entry, so no change of a bucket touches it. Only these
 * rules make, change or end one.
 */
final class ArchiveRules {
  private final State state;
  private final FileRules files;
  private final RollupRules rollups;

  ArchiveRules(State state) {
    this.state = state;
    files = new FileRules(state);
    rollups = new RollupRules(state, files);
  }

  /** The start of the oldest day whose rows may go only into an archive. */
  long firstWantedDay(TableSchema schema) {
    return new Archives(schema)
        .projections().stream()
            .map(projection -> projection.retention())
            .mapToLong(this::firstDayWithin)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  private long firstDayWithin(@Nullable Duration retention) {
    return retention == null
        ? Long.MIN_VALUE
        : Rollups.spanOf(state.retentionMillis() - retention.toMillis(), Rollups.DAY).start();
  }

  /** For each shape that archives may have, the start of the oldest day that keeps it. */
  private Map<Shape, Long> firstDays(TableSchema schema) {
    Archives archives = new Archives(schema);
    Map<Shape, Long> days = new HashMap<>();
    archives.shapes().forEach(each -> days.put(each, firstDayWithin(archives.retentionOf(each))));
    return days;
  }

  /**
   * Archives the days before a horizon that are ready, and gives the starts of their buckets, which
   * this commit must empty. It begins no day once it has {@code enough}.
   */
  List<Long> archive(String name, long horizon, int enough) {
    TableView table = state.table(name);
    long from = firstWantedDay(table.schema());
    long to = Rollups.spanOf(horizon, Rollups.DAY).start();
    List<Long> starts = new ArrayList<>();
    List<Bucket> rest = table.buckets(new Interval(Math.min(from, to), to));
    while (!rest.isEmpty() && starts.size() < enough) {
      Interval day = Rollups.spanOf(rest.getFirst().start(), Rollups.DAY);
      StoredRollup rollup = table.rollups().builtIndex().find(day);
      if (rollup != null && standsForAll(table, rollup) && isLeftAlone(table, day)) {
        Set<Shape> wanted = Set.copyOf(new Archives(table.schema()).shapes());
        keep(name, rollup.archivedIn(state.commit), layer -> wanted.contains(layer.shape()));
        table.buckets(day).stream()
            .filter(bucket -> !bucket.committed().isEmpty())
            .forEach(bucket -> starts.add(bucket.start()));
      }
      rest = table.buckets(new Interval(day.end(), to));
    }
    return starts;
  }

  /** It must also have its lasting layers apart, or their objects would keep the other values. */
  private boolean standsForAll(TableView table, StoredRollup rollup) {
    if (rollup.isArchive()
        || !rollup.forArchive()
        || rollup.staleSlots() != 0
        || !rollup.holes().isEmpty()
        || table.buckets(rollup.span()).stream()
            .anyMatch(each -> !each.committedAfter(rollup.cutOf(each.start())).isEmpty())) {
      return false;
    }
    Map<Shape, Long> firstDays = firstDays(table.schema());
    StoredRollup lasting = rollup.withLayersThat(layer -> firstDays.containsKey(layer.shape()));
    Set<String> objects = lasting.files().map(it -> it.file().key()).collect(Collectors.toSet());
    return firstDays.entrySet().stream()
            .allMatch(each -> rollup.span().start() < each.getValue() || rollup.has(each.getKey()))
        && rollup
            .withLayersThat(layer -> !firstDays.containsKey(layer.shape()))
            .files()
            .noneMatch(file -> objects.contains(file.file().key()));
  }

  /** Whether no correction of a day is under way, and nothing else needs its rows. */
  private boolean isLeftAlone(TableView table, Interval day) {
    return state.timeline().lockOver(table.name(), day) == null
        && table.arrivals().stream().noneMatch(arrival -> arrival.interval().overlaps(day))
        && state.jobs.stream()
            .noneMatch(job ->
                !job.finished()
                    && job.spec().table().equals(table.name())
                    && job.spec().locked().overlaps(day))
        && !(table.schema().hasIdentity() && mayGetRepeats(table, day));
  }

  /** Whether rows of a day may be on their way, which must be compared with those that it has. */
  private boolean mayGetRepeats(TableView table, Interval day) {
    return table.inbox().appends().stream()
            .flatMap(append -> append.entries().stream())
            .anyMatch(entry -> day.contains(entry.stored().summary().minTime()))
        || state.jobs.stream()
            .anyMatch(job ->
                !job.finished()
                    && job.spec().kind() == JobSpec.Kind.LOAD
                    && job.spec().table().equals(table.name()));
  }

  /**
   * Whether a task has rows that {@link #requireComparable} refuses. Its heir would reject them.
   */
  boolean blocksATask(TableView table) {
    return table.schema().hasIdentity()
        && table.tasks().stream()
            .flatMap(task ->
                Objects.requireNonNull(state.taskBooks.find(task.id())).allocations().stream())
            .anyMatch(each -> isArchived(table, each.bucket()));
  }

  private static boolean isArchived(TableView table, long time) {
    return table.rollups().over(time).stream().anyMatch(StoredRollup::isArchive);
  }

  /** Refuses rows of a unique table that were read before their day was archived. */
  static void requireComparable(TableView table, StoredSegment segment) {
    long time = segment.summary().minTime();
    if (isArchived(table, time)) {
      throw new Refusal(
          Outcome.Reason.EXPIRED,
          "Retention dropped the rows of %s during the append: send it again"
              .formatted(Rollups.spanOf(time, Rollups.DAY)));
    }
  }

  /** Takes from archives the layers whose retention has passed. */
  void expire(TableView table) {
    if (table.schema().projections().stream().allMatch(each -> each.retention() == null)) {
      return;
    }
    Map<Shape, Long> firstDays = firstDays(table.schema());
    long end = firstDays.values().stream().mapToLong(Long::longValue).max().orElseThrow();
    for (StoredRollup archive : table.rollups().archivesIn(new Interval(Long.MIN_VALUE, end))) {
      Predicate<Layer> wanted =
          layer -> archive.span().start() >= firstDays.getOrDefault(layer.shape(), Long.MIN_VALUE);
      if (!archive.layers().stream().allMatch(wanted)) {
        keep(table.name(), archive, wanted);
      }
    }
  }

  /** Makes some layers all that is stored of a day, beside its buckets. */
  private void keep(String name, StoredRollup archive, Predicate<Layer> wanted) {
    StoredRollup kept = archive.withLayersThat(wanted);
    files.hide(archive.withLayersThat(wanted.negate()));
    TableView table = state.table(name);
    var built = table.rollups().builtIndex();
    state.put(
        table.withRollups(
            table
                .rollups()
                .withBuilt(
                    kept.layers().isEmpty() ? built.without(kept.span()) : built.with(kept))));
    rollups.dropOver(name, archive.span());
  }

  /**
   * Late rows stay beside a day's archive until retention would drop them, and for as long as the
   * step that made it can be undone.
   */
  void requireLateRowsDue(TableView table, Interval span) {
    StoredRollup archive = table.rollups().builtIndex().find(span);
    if (!state.rules.since(Rules.V7) || archive == null || !archive.isArchive()) {
      return;
    }
    Duration retention = table.schema().retention();
    if (retention == null || span.end() > state.retentionMillis() - retention.toMillis()) {
      throw Refusal.conflict("The late rows of " + span + " are within the table's retention");
    }
    TableHistory history = state.histories.find(table.id());
    if (history != null && history.revisionIndex().has(archive.archivedIn())) {
      throw Refusal.conflict("The retention of " + span + " can still be undone");
    }
  }

  /** Puts a build in the place of an archive, and drops the late rows that it has taken in. */
  void absorb(TableView table, StoredRollup archive, StoredRollup build) {
    requireLateRowsDue(table, build.span());
    if (!archive.layers().stream().allMatch(layer -> build.has(layer.shape()))) {
      throw Refusal.invalid("The rollup of " + build.span() + " lacks a layer of its archive");
    }
    if (state.timeline().lockOver(table.name(), build.span()) != null) {
      throw Refusal.conflict("A replace holds some of " + build.span());
    }
    Set<Shape> wanted = Set.copyOf(new Archives(table.schema()).shapes());
    keep(table.name(), build.archivedIn(state.commit), layer -> wanted.contains(layer.shape()));
    BucketEditor buckets = new BucketEditor(state, table.name());
    for (Bucket bucket : table.buckets(build.span())) {
      long cut = build.cutOf(bucket.start());
      List<Entry> covered = bucket.committedThrough(cut);
      if (!covered.isEmpty()) {
        buckets.replace(bucket.start(), state.commit, cut, List.of());
        files.hideInBulk(covered);
      }
    }
    buckets.save();
    SpareRules spares = new SpareRules(state, files);
    table.buckets(build.span()).forEach(each -> spares.dropUnneeded(table.name(), each.start()));
  }

  /** Ends the archives that a commit made, since its rows are coming back. */
  void undo(String name, long commit) {
    for (StoredRollup archive : state.table(name).rollups().archivesIn(Interval.ALL)) {
      if (archive.archivedIn() == commit) {
        keep(name, archive, _ -> false);
      }
    }
  }

  Outcome drop(Command.DropArchives command) {
    TableView table = state.table(command.table());
    List<StoredRollup> archives = table.rollups().archivesIn(command.interval());
    if (!archives.stream().allMatch(each -> command.interval().encloses(each.span()))) {
      throw Refusal.invalid("An archive goes whole, so the interval must be of whole UTC days");
    }
    if (!archives.isEmpty()) {
      Interval days =
          new Interval(archives.getFirst().span().start(), archives.getLast().span().end());
      new ClosingRules(state).loses(table, Reopening.Kind.RETENTION, days, "its archives");
    }
    archives.forEach(each -> keep(table.name(), each, _ -> false));
    return state.done();
  }

  /** Refuses a correction of times that have an archive. */
  static void admit(TableView table, Interval interval) {
    List<StoredRollup> archives = table.rollups().archivesIn(interval);
    if (!archives.isEmpty()) {
      throw Refusal.conflict(
          "Nothing was changed: table %s has only rollups before %s, which cannot be corrected. Keep to later times, with a lower bound on __time"
              .formatted(table.name(), Instant.ofEpochMilli(archives.getLast().span().end())));
    }
  }

  /** Refuses a definition under which an archive could not be read, or would never expire. */
  static void requireFit(TableView table, TableSchema next) {
    List<StoredRollup> archives = table.rollups().archivesIn(Interval.ALL);
    if (!archives.isEmpty() && next.keyColumn() != table.schema().keyColumn()) {
      throw Refusal.conflict(
          "The first clusterBy column cannot change while rollups outlive their rows, since they are placed by it");
    }
    Set<Shape> wanted = Set.copyOf(new Archives(next).shapes());
    for (StoredRollup archive : archives) {
      if (!archive.layers().stream().allMatch(layer -> wanted.contains(layer.shape()))) {
        throw Refusal.conflict(
            "A projection with a retention is all that is left of %s, so it cannot be changed or removed. Add the new one beside it. To give up its rollups, first shorten its retention to PT1S"
                .formatted(archive.span()));
      }
    }
  }

  /** A unique table cannot tell the repeats of rows that have gone, whatever its retention. */
  TableSchema refusingRepeats(TableView table, TableSchema next) {
    List<StoredRollup> archives = table.rollups().archivesIn(Interval.ALL);
    long end = archives.isEmpty() ? Long.MIN_VALUE : archives.getLast().span().end();
    return next.archivedBefore(
        next.hasIdentity() && end > firstDayWithin(next.retention()) ? end : null);
  }
}
