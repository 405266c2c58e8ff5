package io.varve.store.replica;

import io.varve.base.Clock;
import io.varve.cluster.BucketArray;
import io.varve.cluster.api.ScanReply;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldRollup;
import io.varve.store.image.TableImage;
import io.varve.store.tail.Tail;
import io.varve.store.tail.TailBlocks;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A store's share of one table, kept in step with the timeline.
 *
 * <p>Each epoch is first prepared, which starts to load what it adds, and later published, which
 * gives each of its origins exactly one place to be read. Both happen in commit order, on the loop,
 * and take time in proportion to what has changed.
 */
@SuppressWarnings("ReferenceEquality") // What an epoch did not change is the same object.
public final class TableReplica {
  private final SegmentCache cache;
  private final Tail tail;
  private final Mirrors mirrors;
  private final EntryLoader loader;
  private final TailSpiller spiller;
  private final Runnable onNews;
  private volatile FollowedShards share;
  private EntryPlaces places;
  private RollupHolds rollups;
  private FileTiers tiers;
  private @Nullable TableView prepared;
  private CompletableFuture<?> loaded = CompletableFuture.completedFuture(true);
  private @Nullable TableView published;
  private long publishedCommit = -1;
  private @Nullable TableImage latest;

  TableReplica(ReplicaContext context, FollowedShards share) {
    StoreEnv env = context.env();
    this.share = share;
    cache = context.cache();
    onNews = context.onNews();
    tail =
        new Tail(
            context.tailMemory(),
            new TailBlocks(env.loop(), env.sorters(), env.bounds().loopSortRows(), this::noteNews));
    mirrors =
        new Mirrors(
            new TaskMirror.Target(
                context, tail, this::share, () -> publishedCommit, this::noteNews));
    tiers = new FileTiers(env.loop(), context.cache()::nextId);
    loader = new EntryLoader(context, tail, mirrors, this::share);
    places = new EntryPlaces(share, context.cache(), tail);
    rollups = new RollupHolds(share.range(), context.cache());
    spiller = new TailSpiller(env.loop(), context.cache(), tail, this::spill);
  }

  /**
   * An image for one request, of a commit or a share that this store does not follow. It has no
   * live rows, and is short if it should have. Any thread may make one.
   */
  public static TableImage ofCommittedFiles(
      TableView table, FollowedShards share, SegmentCache cache, Clock clock) {
    EntryPlaces places = new EntryPlaces(share, cache, null);
    places.follow(orEmpty(null, table), table);
    BucketArray<BucketGroup> groups =
        new FileTiers(clock, cache::nextId)
            .with(places.takeChanges(), table.schema().segmentGranularity());
    places.close();
    RollupHolds rollups = new RollupHolds(share.range(), cache);
    rollups.follow(table.rollups());
    List<BucketArray<HeldRollup>> held = rollups.held();
    rollups.close();
    return new TableImage(
        table.schema(),
        share.slots(),
        groups,
        held,
        List.of(),
        0,
        ScanReply.coverageOf(table.cuts()),
        table.cuts().stream().anyMatch(cut -> cut.hasLiveRows() && share.follows(cut.task())));
  }

  FollowedShards share() {
    return share;
  }

  boolean strained() {
    return tail.strained();
  }

  /** See {@link TaskMirror#missesWriter}. */
  boolean missesWriter() {
    return latest != null && latest.isShort() && mirrors.missWriter();
  }

  boolean sorted() {
    return tail.sorted();
  }

  /** Starts to load what an epoch adds. The future never fails. */
  CompletableFuture<?> prepare(TableView table, Timeline epoch) {
    if (table == prepared) {
      return loaded;
    }
    followWriters(table, epoch, false);
    List<Entry> added = new ArrayList<>();
    table.forEachChangedBucket(
        orEmpty(prepared, table),
        (before, after) ->
            Bucket.compare(
                before,
                before == null && after != null ? share.partOf(after) : after,
                _ -> {},
                entry -> {
                  if (entry.data() != null && share.overlaps(entry)) {
                    added.add(entry);
                  }
                }));
    boolean cold = prepared == null;
    prepared = table;
    loaded =
        CompletableFuture.allOf(
            loader.load(added, table.schema(), epoch, cold), mirrors.await(table.cuts()));
    return loaded;
  }

  /** Starts to copy the live rows of an epoch's tasks, perhaps {@link Mirrors#follow in turn}. */
  void followWriters(TableView table, Timeline epoch, boolean inTurn) {
    if (!table.schema().hasIdentity()) {
      mirrors.follow(table, epoch::node, inTurn);
    }
  }

  /** See {@link Mirrors#lacksBacklog}. */
  boolean lacksBacklog(TableView table) {
    return mirrors.lacksBacklog(table.cuts());
  }

  /**
   * Freezes a prepared epoch, with the live rows of its cuts, as far as those have come.
   *
   * @param nextOrigin the epoch knows of every origin below this
   */
  TableImage publish(TableView table, long commit, long nextOrigin) {
    publishedCommit = commit;
    if (latest != null && table == published) {
      loader.published(commit);
      return latest;
    }
    places.follow(orEmpty(published, table), table);
    followRollups(table);
    published = table;
    loader.published(commit);
    tail.dropHidden(commit, nextOrigin);
    mirrors.retain(table, nextOrigin);
    Mirrors.Reach reach = mirrors.show(table.cuts());
    latest =
        new TableImage(
            table.schema(),
            share.slots(),
            tiers.with(places.takeChanges(), table.schema().segmentGranularity()),
            rollups.held(),
            tail.freeze(table.schema(), reach.lastChunks()),
            tail.coverage(),
            reach.coverage(),
            reach.isShort());
    return latest;
  }

  /**
   * Takes over the bucket groups of a replica with another share, which will publish no more. The
   * results cached for files that both have then stay in use.
   */
  void succeed(TableReplica predecessor) {
    places.touch(tiers.buckets());
    tiers = predecessor.tiers;
    places.touch(tiers.buckets());
    latest = null;
  }

  /**
   * Gives up some slots, just before it publishes the first epoch without them. Their fresh rows
   * stay until merges take them, since a scan reads only the slots that it was asked for.
   */
  void narrowTo(FollowedShards part) {
    if (published != null) {
      places.follow(published, orEmpty(null, published));
    }
    rollups.close();
    share = part;
    places = new EntryPlaces(part, cache, tail);
    places.touch(tiers.buckets());
    rollups = new RollupHolds(part.range(), cache);
    published = null;
    latest = null;
  }

  /** Moves origins that no merge has taken from the tail to their files, and regroups files. */
  void upkeep(Timeline epoch) {
    mirrors.reportSilences();
    if (published != null) {
      spiller.round(epoch, published);
    }
    if (tiers.promote()) {
      noteNews();
    }
  }

  void close() {
    published = null;
    mirrors.stop();
    loader.close();
    rollups.close();
    places.close();
    tail.close();
  }

  /** A scan reads all of the tail, so what a rollup covers must not be there. */
  private void followRollups(TableView table) {
    List<HeldRollup> gained = rollups.follow(table.rollups());
    for (HeldRollup rollup : gained) {
      for (Bucket bucket : table.buckets(rollup.stored().span())) {
        share.partOf(bucket).committedThrough(rollup.stored().cutOf(bucket.start())).stream()
            .filter(Entry::appended)
            .forEach(entry -> places.spill(bucket.start(), entry));
      }
    }
    rollups.preload(gained);
  }

  private void noteNews() {
    latest = null;
    onNews.run();
  }

  private void spill(Entry entry) {
    if (published != null) {
      long time = entry.stored().summary().minTime();
      places.spill(published.schema().segmentGranularity().floor(time), entry);
      noteNews();
    }
  }

  private static TableView orEmpty(@Nullable TableView earlier, TableView table) {
    return earlier == null ? table.withBuckets(List.of()) : earlier;
  }
}
