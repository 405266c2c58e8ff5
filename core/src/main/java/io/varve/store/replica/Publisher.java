package io.varve.store.replica;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.MergeBacklog;
import io.varve.cluster.api.StoreApi;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.store.cache.BulkLoads;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.replica.TableEpochs.Epoch;
import io.varve.store.tail.TailMemory;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns epochs of the timeline into table images, once what they add has been loaded. Routers plan
 * on what stores have published, so a commit does not make queries wait for a fetch.
 *
 * <p>An epoch is published without the tables that are {@link TableEpochs#late}, unless all are.
 * Their images are added as they come.
 */
@SuppressWarnings("ReferenceEquality") // These are things, not values.
public final class Publisher {
  /** After this long, routers are told that an epoch is on its way. */
  private static final Duration SLOW_LOAD = Duration.ofMillis(300);

  /** Gathers the sorts of fresh rows that end at about the same time. */
  private static final Duration NEWS_DELAY = Duration.ofMillis(5);

  /** How often new shards that no epoch moves on are looked at, as happens without quorum. */
  private static final Duration STANDBY_CHECK = Duration.ofMillis(100);

  private record Prepared(Epoch epoch, Map<Long, TableEpochs> tables) {}

  private final Loop loop;
  private final int cores;
  private final SegmentCache cache;
  private final SlotClaim claim;
  private final Images images;
  private final BooleanSupplier ingestionMustYield;
  private final BooleanSupplier warming;
  private final StagedFiles staged;
  private final Standby standby;
  private final StorageReads storage;
  private final TailMemory tailMemory;
  private final Intake intake;
  private final MergeBacklog unmerged;
  private final EpochQueue heard = new EpochQueue();
  private final Deque<Prepared> loading = new ArrayDeque<>();
  private Map<Long, TableEpochs> tables = Map.of();
  private @Nullable Prepared current;
  private @Nullable Timeline latest;
  private ShardRanges shards = ShardRanges.NONE;
  private StoreApi.Holding holding = StoreApi.Holding.of(ShardRanges.NONE);
  private boolean newsDue;
  private boolean standbyCheckDue;
  private Consumer<Duration> handoffs = _ -> {};

  public Publisher(
      StoreEnv env,
      SegmentCache cache,
      BulkLoads inTurn,
      SlotClaim claim,
      Images images,
      BooleanSupplier ingestionMustYield,
      BooleanSupplier warming) {
    this.warming = warming;
    this.loop = env.loop();
    cores = env.cores().scans().cores();
    this.cache = cache;
    this.ingestionMustYield = ingestionMustYield;
    this.claim = claim;
    this.images = images;
    storage = new StorageReads(env, () -> current != null, this::republishSoon);
    tailMemory = new TailMemory(env.bounds().tailBytes());
    unmerged = new MergeBacklog(env.bounds().unmergedSegments());
    intake = new Intake(env.meter());
    var context =
        new ReplicaContext(
            env,
            cache,
            tailMemory,
            storage,
            new PushedPacks(env),
            intake,
            unmerged,
            0,
            this::republishSoon);

    standby = new Standby(context);
    staged = new StagedFiles(cache, inTurn);
  }

  public void export(MeterRegistry metrics) {
    handoffs =
        Timer.builder("varve.store.handoff")
                .description("From hearing of new segments to having loaded them")
                .serviceLevelObjectives(
                    LongStream.of(1, 10, 30, 100, 300, 1_000, 5_000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(metrics)
            ::record;
    Gauge.builder("varve.store.tail.bytes", tailMemory::used).register(metrics);
    Gauge.builder("varve.store.unmerged.segments", unmerged::waiting).register(metrics);
    FunctionCounter.builder("varve.store.fresh.received.bytes", intake, Intake::bytes)
        .register(metrics);
  }

  /** Takes the feed's next epoch, on any thread. */
  public void hear(Timeline epoch) {
    images.expect(epoch.commit());
    heard.add(epoch);
    loop.execute(this::advance);
  }

  /** Whether a segment that is about to join a table may have rows in the shards followed now. */
  public boolean wants(String tableName, StoredSegment segment) {
    TableView table = current == null ? null : current.epoch.timeline().table(tableName);
    return table != null
        && table.width().shareOf(shards).ranges().stream()
            .anyMatch(
                range -> new FollowedShards(table.schema().keyColumn(), range).mayOverlap(segment));
  }

  /** By table, the next width for which this store has loaded its share. Any thread may ask. */
  public Map<Long, Integer> preparedWidths() {
    return standby.preparedWidths();
  }

  /** For once a second. */
  public void upkeep() {
    growWithoutAnEpoch();
    if (latest != null) {
      standby.followWidths(latest, shards);
    }
    if (current != null) {
      current.tables.values().forEach(TableEpochs::upkeep);
    }
    republishSoon();
  }

  private void growWithoutAnEpoch() {
    if (latest != null && !late() && onlyGrows(claim.rangesAt(latest))) {
      prepare(latest);
    }
  }

  /** Routers wait only a second for shards that no store has, and then do without live rows. */
  private void checkStandbySoon(Timeline epoch) {
    if (!standbyCheckDue) {
      standbyCheckDue = true;
      loop.schedule(
          STANDBY_CHECK,
          () -> {
            standbyCheckDue = false;
            if (latest == epoch) {
              growWithoutAnEpoch();
            } else if (latest != null && onlyGrows(claim.rangesAt(latest))) {
              checkStandbySoon(latest);
            }
          });
    }
  }

  /**
   * Routers hear of a change with the next commit, so a commit that they know must lose nothing.
   */
  private boolean onlyGrows(ShardRanges wanted) {
    return !wanted.equals(shards) && shards.without(wanted).isEmpty();
  }

  /** Takes one epoch at most, so that writers' chunks get their turns on the loop. */
  private void advance() {
    publishLoaded();
    Timeline next = late() ? null : heard.take();
    if (next != null) {
      prepare(next);
      loop.execute(this::advance);
    } else if (current != null && loading.isEmpty() && hasTableToCatchUp(current)) {
      prepare(current.epoch.timeline());
    }
  }

  /** No later epoch may come for a long time, as without quorum. */
  private static boolean hasTableToCatchUp(Prepared last) {
    return last.tables.values().stream()
        .anyMatch(table -> !table.loading() && table.skipped(last.epoch));
  }

  private boolean late() {
    return !loading.isEmpty() && loading.getFirst().epoch.lateBy(loop);
  }

  private void prepare(Timeline timeline) {
    long start = loop.nanos();
    latest = timeline;
    unmerged.follow(timeline);
    ShardRanges before = shards;
    ShardRanges wanted = claim.rangesAt(timeline);
    if (!wanted.equals(shards) && (current == null || standby.follow(timeline, wanted, shards))) {
      shards = wanted;
    }
    Epoch epoch = new Epoch(timeline, shards, start);
    long placed = shards.ranges().stream().mapToLong(ShardRange::slots).reduce(0, (a, b) -> a | b);
    Map<Long, TableEpochs> next = new LinkedHashMap<>();
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (TableView view : timeline.tables()) {
      TableEpochs known = tables.get(view.id());
      if (view.width().slotsAt(placed) == 0 && (known == null || known.holdsNothing())) {
        continue;
      }
      TableEpochs table =
          Objects.requireNonNullElseGet(known, () -> new TableEpochs(loop, standby));
      next.put(view.id(), table);
      if (!table.late() || !shards.equals(before)) {
        loads.add(table.prepare(epoch, view));
      }
    }
    if (wanted.equals(shards)) {
      standby.settledAt(timeline);
    } else if (onlyGrows(wanted)) {
      checkStandbySoon(timeline);
    }
    standby.followWidths(timeline, shards);
    staged.follow(timeline, shards);
    tables = next;
    loads.removeIf(CompletableFuture::isDone);
    CompletableFuture<?> loaded = Futures.allOf(loads);
    if (current != null && current.epoch.timeline().nextOrigin() != timeline.nextOrigin()) {
      var _ = loaded.thenRun(() -> handoffs.accept(Duration.ofNanos(loop.nanos() - start)));
    }
    loading.add(new Prepared(epoch, next));
    publishLoaded();
    loads.forEach(load -> loop.await(load, _ -> advance(), _ -> advance()));
    if (!loaded.isDone()) {
      republishUnless(loaded, SLOW_LOAD);
      republishUnless(loaded, TableEpochs.LATE);
    }
  }

  private void republishUnless(CompletableFuture<?> loaded, Duration delay) {
    loop.schedule(
        delay,
        () -> {
          if (!loaded.isDone()) {
            republishSoon();
          }
        });
  }

  private void publishLoaded() {
    if (current != null) {
      current.tables.forEach(this::completeEarlierEpochs);
    }
    while (!loading.isEmpty() && ready(loading.getFirst())) {
      Prepared next = loading.removeFirst();
      Map<Long, TableEpochs> earlier = current == null ? Map.of() : current.tables;
      next.tables.values().stream()
          .filter(table -> table.loadedEpoch() == next.epoch)
          .forEach(TableEpochs::moveOn);
      publish(next);
      earlier.forEach((id, table) -> {
        if (next.tables.get(id) != table) {
          table.close();
        }
      });
    }
  }

  /** Adds a late table's images to the epochs that were published without it. */
  private void completeEarlierEpochs(long id, TableEpochs table) {
    for (Epoch epoch = table.loadedEpoch();
        epoch != null && wasPublished(epoch);
        epoch = table.loadedEpoch()) {
      table.moveOn();
      images.complete(epoch.timeline().commit(), id, table.images());
      republishSoon();
    }
  }

  private boolean wasPublished(Epoch epoch) {
    return loading.stream().noneMatch(prepared -> prepared.epoch == epoch);
  }

  /** A store tells routers of new shards only when it has them of every table. */
  private boolean ready(Prepared next) {
    Collection<TableEpochs> all = next.tables.values();
    long loaded = all.stream().filter(table -> table.loadedEpoch() == next.epoch).count();
    if (loaded == all.size()) {
      return true;
    }
    return current != null
        && current.epoch.shards().equals(next.epoch.shards())
        && (all.stream().noneMatch(table -> table.worksOn(next.epoch))
            || (loaded > 0 && next.epoch.lateBy(loop)));
  }

  /** Has the status say what has changed. For the loop only. */
  public void republishSoon() {
    if (!newsDue) {
      newsDue = true;
      loop.schedule(NEWS_DELAY, this::republish);
    }
  }

  private void republish() {
    advance();
    newsDue = false;
    if (current != null) {
      publish(current);
    }
  }

  private StoreApi.Progress progress() {
    if (storage.failing()) {
      return StoreApi.Progress.FAILING;
    } else if (storage.stalled()) {
      return StoreApi.Progress.STALLED;
    }
    boolean idle = loading.isEmpty() && tables.values().stream().noneMatch(TableEpochs::loading);
    return idle ? StoreApi.Progress.CURRENT : StoreApi.Progress.LOADING;
  }

  private void hold(Epoch epoch) {
    ShardRanges warm =
        cache.preloading() || warming.getAsBoolean()
            ? holding.warm().intersect(epoch.shards())
            : epoch.shards();
    long commit = epoch.timeline().commit();
    if (epoch.shards().equals(holding.current()) || commit == holding.since()) {
      holding = new StoreApi.Holding(epoch.shards(), holding.since(), holding.earlier(), warm);
    } else {

      holding = new StoreApi.Holding(epoch.shards(), commit, holding, warm);
    }
  }

  private void publish(Prepared next) {
    current = next;
    Map<Images.Key, TableImage> frozen = new HashMap<>();
    Set<Long> late = new HashSet<>();
    LongList strained = new LongArrayList(0);
    next.tables.forEach((id, table) -> {
      if (table.isAt(next.epoch)) {
        frozen.putAll(table.images());
      } else {
        late.add(id);
      }
      if (table.strained() || unmerged.holdsBack(id)) {
        strained.add(id.longValue());
      }
    });
    hold(next.epoch);
    images.publish(
        next.epoch.timeline(),
        frozen,
        late,
        kept -> {
          holding = holding.from(kept.commits()[0]);
          return new StoreApi.Status(
              new StoreApi.Epochs(
                  kept.commits(),
                  kept.late(),
                  kept.shortImages(),
                  progress(),
                  strained.toLongArray(),
                  ingestionMustYield.getAsBoolean()),
              holding,
              claim.draining(),
              cores,
              next.tables.values().stream().anyMatch(TableEpochs::missesWriter));
        });
  }
}
