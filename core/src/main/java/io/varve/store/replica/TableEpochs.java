package io.varve.store.replica;

import io.varve.base.Clock;
import io.varve.base.Futures;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one table through a store's epochs, with a replica for each range of shards. Each table
 * goes at its own pace, so that one which is late need not hold up the others.
 */
@SuppressWarnings("ReferenceEquality") // These are things, not values.
final class TableEpochs {
  /** Epochs load side by side. Once one has taken this long no more begin, and some are skipped. */
  static final Duration LATE = Duration.ofSeconds(1);

  /** A timeline that the store has begun to load, for some shards. */
  record Epoch(Timeline timeline, ShardRanges shards, long begunAtNanos) {
    boolean lateBy(Clock clock) {
      return clock.nanos() - begunAtNanos >= LATE.toNanos();
    }
  }

  /** A replica, and its share at an epoch. It has more until that epoch is published. */
  private record Part(TableReplica replica, FollowedShards share) {}

  private record Load(
      Epoch epoch, TableView table, Map<Images.Key, Part> parts, CompletableFuture<?> loaded) {}

  private final Clock clock;
  private final Standby standby;
  private final Deque<Load> loading = new ArrayDeque<>();
  private @Nullable Load current;

  TableEpochs(Clock clock, Standby standby) {
    this.clock = clock;
    this.standby = standby;
  }

  /** Starts to load what an epoch adds. The future never fails. */
  CompletableFuture<?> prepare(Epoch epoch, TableView table) {
    Load last = last();
    Map<Images.Key, Part> parts = new LinkedHashMap<>();
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (ShardRange range : table.width().shareOf(epoch.shards).ranges()) {
      FollowedShards share = new FollowedShards(table.schema().keyColumn(), range);
      var key = new Images.Key(table.id(), range.stripes());
      Part before = last == null ? null : last.parts.get(key);
      TableReplica replica =
          (before != null && before.share.covers(share))
              ? before.replica
              : standby.take(table.id(), share);
      parts.put(key, new Part(replica, share));
      loads.add(replica.prepare(table, epoch.timeline));
    }
    loading.add(new Load(epoch, table, parts, Futures.allOf(loads)));
    return loading.getLast().loaded;
  }

  private @Nullable Load last() {
    return loading.isEmpty() ? current : loading.getLast();
  }

  boolean loading() {
    return !loading.isEmpty();
  }

  boolean holdsNothing() {
    return replicasOf(current).isEmpty() && loading.stream().allMatch(load -> load.parts.isEmpty());
  }

  boolean late() {
    return loading() && loadedEpoch() == null && loading.getFirst().epoch.lateBy(clock);
  }

  /** Whether it was passed over for an epoch, and for all since. */
  boolean skipped(Epoch epoch) {
    Load last = last();
    return last != null && last.epoch.timeline.commit() < epoch.timeline.commit();
  }

  /** The epoch that it can {@link #moveOn} to, if any. */
  @Nullable Epoch loadedEpoch() {
    return (loading() && loading.getFirst().loaded.isDone()) ? loading.getFirst().epoch : null;
  }

  /** Whether it is still loading this epoch, and no earlier one. */
  boolean worksOn(Epoch epoch) {
    return loading() && loading.getFirst().epoch == epoch && loadedEpoch() == null;
  }

  boolean isAt(Epoch epoch) {
    return current != null && current.epoch == epoch;
  }

  /** Makes the loaded epoch its current one. */
  void moveOn() {
    Load next = loading.removeFirst();
    if (current != null) {
      current.parts.forEach((key, part) -> handOver(part, next.parts.get(key)));
    }
    current = next;
  }

  private static void handOver(Part part, @Nullable Part successor) {
    if (successor == null) {
      part.replica.close();
    } else if (successor.replica != part.replica) {
      successor.replica.succeed(part.replica);
      part.replica.close();
    } else if (!successor.share.equals(part.share)) {
      part.replica.narrowTo(successor.share);
    }
  }

  /** Freezes its current epoch, perhaps again. */
  Map<Images.Key, TableImage> images() {
    Load load = Objects.requireNonNull(current);
    Timeline timeline = load.epoch.timeline;
    Map<Images.Key, TableImage> images = new LinkedHashMap<>();
    load.parts.forEach((key, part) ->
        images.put(
            key, part.replica.publish(load.table, timeline.commit(), timeline.nextOrigin())));
    return images;
  }

  boolean strained() {
    return replicasOf(current).stream().anyMatch(TableReplica::strained);
  }

  boolean missesWriter() {
    return replicasOf(current).stream().anyMatch(TableReplica::missesWriter);
  }

  void upkeep() {
    if (current != null) {
      Timeline timeline = current.epoch.timeline;
      replicasOf(current).forEach(replica -> replica.upkeep(timeline));
    }
  }

  /** For a table that has been dropped. */
  void close() {
    Stream.concat(Stream.ofNullable(current), loading.stream())
        .flatMap(load -> replicasOf(load).stream())
        .distinct()
        .forEach(TableReplica::close);
  }

  private static Collection<TableReplica> replicasOf(@Nullable Load load) {
    return load == null ? List.of() : load.parts.values().stream().map(Part::replica).toList();
  }
}
