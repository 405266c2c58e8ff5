package io.varve.store.replica;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.StoreApi;
import io.varve.store.cache.BulkLoads;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns each timeline snapshot into table images, once what it adds has been loaded. Routers plan
 * on what stores have published, so a commit does not make queries wait for a fetch.
 */
@SuppressWarnings("ReferenceEquality") // These are things, not values.
public final class Publisher {
  /**
   * A snapshot is published after this long even if its files have not loaded. Scans then fetch.
   */
  private static final Duration MAX_LOAD_WAIT = Duration.ofMillis(300);

  /** Gathers the chunks that writers send at about the same time. */
  private static final Duration NEWS_DELAY = Duration.ofMillis(5);

  private record Prepared(
      Timeline timeline,
      long slots,
      Map<Long, TableReplica> replicas,
      CompletableFuture<?> mirrored,
      CompletableFuture<?> loaded,
      long atNanos) {}

  private final Loop loop;
  private final Duration newsSpacing;
  private final SegmentCache cache;
  private final SlotClaim claim;
  private final Images images;
  private final StagedFiles staged;
  private final Standby standby;
  private final Deque<Prepared> queue = new ArrayDeque<>();
  private Map<Long, TableReplica> replicas = Map.of();
  private @Nullable Prepared current;
  private @Nullable Timeline latest;
  private long slots;
  private long warmSlots;
  private boolean newsDue;
  private long publishedAtNanos;
  private Consumer<Duration> handoffs = _ -> {};

  public Publisher(
      Surroundings around,
      SegmentCache cache,
      BulkLoads inTurn,
      SlotClaim claim,
      Images images,
      BooleanSupplier scansQueue) {
    this.loop = around.loop();
    newsSpacing = around.pace().gathering();
    this.cache = cache;
    this.claim = claim;
    this.images = images;
    standby =
        new Standby(
            loop, share -> new TableReplica(around, cache, share, scansQueue, this::republishSoon));
    staged = new StagedFiles(cache, inTurn);
  }

  /** Reports how long each snapshot that brings something new takes to load. */
  public void timeHandoffs(Consumer<Duration> listener) {
    handoffs = listener;
  }

  /** {@code goal} is the snapshot itself, or a later one that the store is catching up with. */
  public void accept(Timeline timeline, Timeline goal) {
    latest = timeline;
    long wanted = claim.slotsAt(timeline);
    if (wanted == slots) {
      standby.close();
    } else if (replicas.isEmpty() || standby.follow(timeline, wanted)) {
      slots = wanted;
    }
    Map<Long, TableReplica> next = new LinkedHashMap<>();
    List<Arrivals.Loading> loads = new ArrayList<>();
    for (TableView table : timeline.tables()) {
      Share share = new Share(table.schema().keyColumn(), slots);
      TableReplica replica = replicas.get(table.id());
      if (replica == null || !replica.share().equals(share)) {
        replica = standby.take(table.id(), share);
      }
      next.put(table.id(), replica);
      TableView later = Objects.requireNonNullElse(goal.table(table.name()), table);
      loads.add(replica.prepare(table, later, timeline::node));
    }
    staged.follow(timeline, slots);
    replicas = next;
    CompletableFuture<?> mirrored =
        Futures.allOf(loads.stream().map(Arrivals.Loading::mirrored).toList());
    CompletableFuture<?> loaded =
        Futures.allOf(loads.stream().map(Arrivals.Loading::loaded).toList());
    if (current != null && current.timeline.nextOrigin() != timeline.nextOrigin()) {
      long heard = loop.nanos();
      var _ = loaded.thenRun(() -> handoffs.accept(Duration.ofNanos(loop.nanos() - heard)));
    }
    queue.add(new Prepared(timeline, slots, next, mirrored, loaded, loop.nanos()));
    advance();
    if (!queue.isEmpty()) {
      loop.await(loaded, _ -> advance(), _ -> advance());
      loop.await(mirrored, _ -> advance(), _ -> advance());
      loop.schedule(MAX_LOAD_WAIT, this::advance);
    }
  }

  /** The share of a table that is followed now, or null for a table that is not known. */
  public @Nullable Share shareOf(String tableName) {
    TableView table = current == null ? null : current.timeline.table(tableName);
    TableReplica replica = table == null ? null : replicas.get(table.id());
    return replica == null ? null : replica.share();
  }

  /** Upkeep, for once a second. */
  public void settle() {
    if (latest != null && claim.slotsAt(latest) != slots) {
      accept(latest, latest);
    }
    replicas.values().forEach(TableReplica::settle);
    republishSoon();
  }

  private void advance() {
    while (!queue.isEmpty() && ready(queue.getFirst())) {
      Prepared previous = current;
      Prepared next = queue.removeFirst();
      List<TableReplica> retired = new ArrayList<>();
      if (previous != null) {
        previous.replicas.forEach((table, replica) -> {
          TableReplica successor = next.replicas.get(table);
          if (successor != replica) {
            retired.add(replica);
            if (successor != null) {
              successor.succeed(replica);
            }
          }
        });
      }
      publish(next);
      retired.forEach(TableReplica::close);
    }
  }

  private boolean ready(Prepared snapshot) {
    long horizon = loop.nanos() - MAX_LOAD_WAIT.toNanos();
    return (snapshot.atNanos <= horizon && snapshot.mirrored.isDone())
        || (snapshot.loaded.isDone()
            && snapshot.replicas.values().stream().noneMatch(r -> r.firstAnswerDueSince(horizon)));
  }

  private void republishSoon() {
    if (!newsDue) {
      newsDue = true;
      loop.schedule(NEWS_DELAY, this::republish);
    }
  }

  private void republish() {
    advance();
    if (current != null) {
      if (loop.nanos() - publishedAtNanos < newsSpacing.toNanos()) {
        loop.schedule(newsSpacing.dividedBy(8), this::republish);
        return;
      }
      publish(current);
    }
    newsDue = false;
  }

  private void publish(Prepared snapshot) {
    current = snapshot;
    publishedAtNanos = loop.nanos();
    Timeline timeline = snapshot.timeline;
    Map<Long, TableImage> tables = new HashMap<>();
    long tailBytes = 0;
    for (TableView table : timeline.tables()) {
      TableReplica replica = Objects.requireNonNull(snapshot.replicas.get(table.id()));
      tables.put(table.id(), replica.publish(table, timeline.commit(), timeline.nextOrigin()));
      tailBytes += replica.tailBytes();
    }
    warmSlots = cache.preloading() ? warmSlots & snapshot.slots : snapshot.slots;
    long now = loop.nanos();
    boolean partial = tables.values().stream().anyMatch(image -> image.partialAt(now));
    images.publish(
        new StoreApi.Status(
            timeline.commit(), snapshot.slots, warmSlots, partial, claim.draining()),
        tables,
        tailBytes);
  }
}
