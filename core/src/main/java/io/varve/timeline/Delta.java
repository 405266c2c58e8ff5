package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.Since;
import io.varve.schema.TableSchema;
import io.varve.timeline.index.Patch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the timeline at commit {@code to} differs from the one at {@code from}. Readers only pass it
 * on.
 */
public record Delta(
    long from,
    long to,
    long nextOrigin,
    Patch<String, TablePatch> tables,
    Patch<Long, Node> nodes,
    Patch<Long, Job> jobs,
    Patch<Long, LockPatch> locks,
    Patch<String, Assignment> placement,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Patch<String, View> views) {

  /** Snapshots of format 1 hold deltas without a placement. */
  public Delta {
    placement = Objects.requireNonNullElseGet(placement, () -> new Patch<>(List.of(), List.of()));
  }

  /**
   * The difference between any two timelines. It takes time proportional to its size if one was
   * derived from the other.
   */
  public static Delta between(Timeline before, Timeline after) {
    Patch<String, View> views = Patch.between(before.views(), after.views());
    return new Delta(
        before.commit(),
        after.commit(),
        after.nextOrigin(),
        Patch.between(
            before.tableIndex(),
            after.tableIndex(),
            (_, newer) -> TablePatch.between(newer, before)),
        Patch.between(before.nodeIndex(), after.nodeIndex()),
        Patch.between(before.jobIndex(), after.jobIndex()),
        Patch.between(
            before.lockIndex(),
            after.lockIndex(),
            (older, newer) -> LockPatch.between(older, newer, before)),
        Patch.between(before.placementIndex(), after.placementIndex()),
        views.changesNothing() ? null : views);
  }

  /** This delta as the feed sends it, without segments' column totals. */
  public byte[] encode() {
    return Packing.FOR_READERS.writeValueAsBytes(this);
  }

  public static Delta decode(byte[] encoded) {
    return Mappers.BINARY.readValue(encoded, Delta.class);
  }

  /** Whether only the counters moved. */
  public boolean changesNothing() {
    return tables.changesNothing()
        && nodes.changesNothing()
        && jobs.changesNothing()
        && locks.changesNothing()
        && placement.changesNothing()
        && views == null;
  }

  Timeline applyTo(Timeline base) {
    if (base.commit() != from) {
      throw new IllegalArgumentException(
          "A delta from commit " + from + " cannot follow commit " + base.commit());
    }
    return new Timeline(
        to,
        nextOrigin,
        tables.applyTo(base.tableIndex(), table -> table.applyTo(base)),
        nodes.applyTo(base.nodeIndex()),
        jobs.applyTo(base.jobIndex()),
        locks.applyTo(base.lockIndex(), lock -> lock.applyTo(base)),
        placement.applyTo(base.placementIndex()),
        views == null ? base.defined() : views.applyTo(base.views()));
  }

  /**
   * The schema, the width, the rollups, the inbox, the arrivals, the offsets, the tombstones and
   * the foreign times are null if unchanged.
   */
  record TablePatch(
      long id,
      String name,
      @Nullable TableSchema schema,
      Patch<Long, BucketPatch> buckets,
      Patch<String, StreamView> streams,
      Patch<Long, Task> tasks,
      Patch<Long, Flush> flushes,
      Patch<Long, TaskCut> cuts,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Width width,
      @JsonInclude(JsonInclude.Include.NON_NULL) Rollups.@Nullable Changes rollups,
      @JsonInclude(JsonInclude.Include.NON_NULL) Inbox.@Nullable Changes inbox,
      @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Arrival> arrivals,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Patch<Long, TaskOffsets> committed,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Tombstones> tombstones,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval replaced) {
    /** Snapshots before format 4 hold deltas without cuts. */
    TablePatch {
      cuts = Objects.requireNonNullElseGet(cuts, () -> new Patch<>(List.of(), List.of()));
    }

    static @Nullable TablePatch between(TableView newer, Timeline base) {
      TableView older = base.tableOnceNamed(newer.name(), newer.id());
      boolean known = older != null;
      TableView from =
          older != null
              ? older
              : new TableView(newer.id(), newer.name(), newer.schema(), List.of());
      Patch<Long, TaskOffsets> committed =
          Patch.between(from.committedIndex(), newer.committedIndex());
      TablePatch patch =
          new TablePatch(
              newer.id(),
              newer.name(),
              known && from.schema().equals(newer.schema()) ? null : newer.schema(),
              BucketPatch.between(from.bucketIndex(), newer.bucketIndex(), base),
              Patch.between(from.streamIndex(), newer.streamIndex()),
              Patch.between(from.taskIndex(), newer.taskIndex()),
              Patch.between(from.flushIndex(), newer.flushIndex()),
              Patch.between(from.cutIndex(), newer.cutIndex()),
              from.width().equals(newer.width()) ? null : newer.width(),
              Rollups.Changes.between(from.rollups(), newer.rollups()),
              Inbox.Changes.between(from.inbox(), newer.inbox()),
              from.arrivals().equals(newer.arrivals()) ? null : newer.arrivals(),
              committed.changesNothing() ? null : committed,
              from.tombstones().equals(newer.tombstones()) ? null : newer.tombstones(),
              Objects.equals(from.replaced(), newer.replaced()) ? null : newer.replaced());
      return patch.changesNothing() && from.name().equals(newer.name()) ? null : patch;
    }

    private boolean changesNothing() {
      return schema == null
          && rollups == null
          && inbox == null
          && arrivals == null
          && committed == null
          && tombstones == null
          && replaced == null
          && buckets.changesNothing()
          && streams.changesNothing()
          && tasks.changesNothing()
          && flushes.changesNothing()
          && cuts.changesNothing()
          && width == null;
    }

    TableView applyTo(Timeline base) {
      TableView older = base.tableOnceNamed(name, id);
      TableSchema current = schema != null ? schema : Objects.requireNonNull(older).schema();
      TableView from = older != null ? older : new TableView(id, name, current, List.of());
      return new TableView(
          id,
          name,
          current,
          BucketPatch.apply(buckets, from.bucketIndex(), base),
          streams.applyTo(from.streamIndex()),
          tasks.applyTo(from.taskIndex()),
          flushes.applyTo(from.flushIndex()),
          cuts.applyTo(from.cutIndex()),
          Objects.requireNonNullElse(width, from.width()),
          rollups == null ? from.rollups() : rollups.applyTo(from.rollups()),
          inbox == null ? from.inbox() : inbox.applyTo(from.inbox()),
          Objects.requireNonNullElse(arrivals, from.arrivals()),
          committed == null ? from.committed() : committed.applyTo(from.committedIndex()),
          Objects.requireNonNullElse(tombstones, from.tombstones()),
          replaced == null ? from.replaced() : replaced);
    }
  }

  /**
   * The grant, without its staged output, is null if the lock was already held, and has neither
   * gone idle nor had its table renamed since.
   */
  record LockPatch(long id, @Nullable ReplaceLock grant, Patch<Long, BucketPatch> staged) {
    static LockPatch between(@Nullable ReplaceLock older, ReplaceLock newer, Timeline base) {
      ReplaceLock held =
          older != null && older.idle() == newer.idle() && older.table().equals(newer.table())
              ? older
              : null;
      ReplaceLock from = held != null ? held : newer.withStaged(List.of());
      return new LockPatch(
          newer.id(),
          held == null ? from : null,
          BucketPatch.between(from.stagedIndex(), newer.stagedIndex(), base));
    }

    ReplaceLock applyTo(Timeline base) {
      ReplaceLock from = Objects.requireNonNull(grant != null ? grant : base.lock(id));
      return from.withStaged(BucketPatch.apply(staged, from.stagedIndex(), base));
    }
  }
}
