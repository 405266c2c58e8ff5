package io.varve.store.replica;

import io.varve.cluster.api.StoreApi;
import io.varve.schema.ShardRanges;
import io.varve.schema.Shards;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replicas for a store's next set of shards, or for a table's next width. While the present ones
 * still serve, these follow the timeline unseen, until taking over costs no more than any other
 * epoch. A share that only loses slots needs none.
 *
 * <p>One that served sooner would hold its store at an old epoch while it loaded files, and make
 * queries read seconds of unsorted rows. Both copies of a shard often change their sets together.
 */
final class Standby {
  /** For shards that no other store serves, a marked answer is then better than none. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private record Key(long table, FollowedShards share) {}

  private record Loading(TableView table, Timeline epoch, CompletableFuture<?> loaded) {}

  /** A replica whose images nobody reads yet. */
  private static final class Trainee {
    final TableReplica replica;
    final Intake intake;
    private @Nullable Loading loading;
    private boolean late = true;
    private boolean whole;
    private boolean preloaded;

    Trainee(TableReplica replica, Intake intake) {
      this.replica = replica;
      this.intake = intake;
    }

    /** Tells whether it keeps up: it has loaded this epoch, or had loaded the one before. */
    boolean follow(TableView table, Timeline epoch) {
      replica.followWriters(table, epoch, true);
      // Before that it would fetch whole files for the rows that writers are about to send.
      if (replica.lacksBacklog(table) || !finishLoading()) {
        late = true;
        return false;
      }
      loading = new Loading(table, epoch, replica.prepare(table, epoch));
      boolean keepsUp = finishLoading() || !late;
      late = false;
      return keepsUp && whole && replica.sorted();
    }

    private boolean finishLoading() {
      if (loading != null && loading.loaded.isDone()) {
        whole =
            !replica
                .publish(loading.table, loading.epoch.commit(), loading.epoch.nextOrigin())
                .isShort();
        loading = null;
      }
      return loading == null;
    }
  }

  private final ReplicaContext context;
  private final Map<Key, Trainee> forShards = new LinkedHashMap<>();
  private final Map<Key, Trainee> forWidths = new LinkedHashMap<>();
  private ShardRanges shards = ShardRanges.NONE;
  private long sinceNanos;
  private List<Assignment> settledPlacement = List.of();
  private volatile Map<Long, Integer> preparedWidths = Map.of();

  Standby(ReplicaContext context) {
    this.context = context;
  }

  /** Follows an epoch for the shares that are new, and tells whether to take over. */
  boolean follow(Timeline timeline, ShardRanges wanted, ShardRanges present) {
    long now = context.env().loop().nanos();
    if (forShards.isEmpty() || !wanted.equals(shards)) {
      shards = wanted;
      sinceNanos = now;
    }
    Set<Key> kept = new HashSet<>();
    boolean ready = true;
    for (TableView table : timeline.tables()) {
      for (Key key : newShares(table, table.width().shareOf(wanted), present)) {
        kept.add(key);
        ready &= forShards.computeIfAbsent(key, this::train).follow(table, timeline);
      }
    }
    retain(forShards, kept);
    return ready || (now - sinceNanos >= MAX_WAIT.toNanos() && !hasOldCopies(timeline, wanted));
  }

  /**
   * Whether each of some shards is still followed by a running store that had it before the move.
   */
  private boolean hasOldCopies(Timeline timeline, ShardRanges wanted) {
    Shards lacking = wanted.shards();
    Set<String> running =
        StoreApi.stores(timeline).stream().map(Node::name).collect(Collectors.toSet());
    for (Assignment before : settledPlacement) {
      Assignment now = timeline.assignment(before.store());
      if (now != null && running.contains(now.store())) {
        lacking = lacking.minus(before.followed().intersect(now.followed()).shards());
      }
    }
    return lacking.equals(Shards.NONE);
  }

  /** Follows an epoch for the tables whose widths are to change. The leader decides when. */
  void followWidths(Timeline timeline, ShardRanges present) {
    Set<Key> kept = new HashSet<>();
    Map<Long, Integer> prepared = new HashMap<>();
    for (TableView table : timeline.tables()) {
      if (!forWidths.isEmpty()) {
        // A table that is late takes its replicas some epochs after the switch.
        kept.addAll(newShares(table, table.width().shareOf(present), ShardRanges.NONE));
      }
      if (!table.width().changing()) {
        continue;
      }
      boolean ready = true;
      for (Key key : newShares(table, table.width().switched().shareOf(present), present)) {
        kept.add(key);
        Trainee trainee = forWidths.computeIfAbsent(key, this::train);
        boolean keepsUp = trainee.follow(table, timeline);
        trainee.preloaded |= keepsUp && !context.cache().preloading();
        ready &= keepsUp && trainee.preloaded;
      }
      if (ready) {
        prepared.put(table.id(), table.width().next());
      }
    }
    retain(forWidths, kept);
    preparedWidths = prepared;
  }

  Map<Long, Integer> preparedWidths() {
    return preparedWidths;
  }

  private static List<Key> newShares(TableView table, ShardRanges shares, ShardRanges present) {
    List<FollowedShards> served = sharesOf(table, table.width().shareOf(present));
    return sharesOf(table, shares).stream()
        .filter(share -> served.stream().noneMatch(each -> each.covers(share)))
        .map(share -> new Key(table.id(), share))
        .toList();
  }

  private static List<FollowedShards> sharesOf(TableView table, ShardRanges shares) {
    int key = table.schema().keyColumn();
    return shares.ranges().stream().map(range -> new FollowedShards(key, range)).toList();
  }

  private Trainee train(Key key) {
    ReplicaContext own = context.of(key.table);
    return new Trainee(new TableReplica(own, key.share), own.intake());
  }

  private static void retain(Map<Key, Trainee> trainees, Set<Key> kept) {
    trainees.forEach((key, trainee) -> {
      if (!kept.contains(key)) {
        trainee.replica.close();
      }
    });
    trainees.keySet().retainAll(kept);
  }

  /** The replica that is standing by with this share, or else a new one. */
  TableReplica take(long table, FollowedShards share) {
    Key key = new Key(table, share);
    Trainee ready = (forWidths.containsKey(key) ? forWidths : forShards).remove(key);
    Trainee trainee = ready != null ? ready : train(key);
    trainee.intake.beginToServe();
    return trainee.replica;
  }

  /** Notes an epoch at which the store has the shards that it should. */
  void settledAt(Timeline timeline) {
    settledPlacement = timeline.placement();
    retain(forShards, Set.of());
  }
}
