package io.varve.store.replica;

import io.varve.cluster.BucketArray;
import io.varve.cluster.LiveCut;
import io.varve.cluster.ScanReply;
import io.varve.segment.SegmentSummary;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.image.BucketImage;
import io.varve.store.image.HeldFile;
import io.varve.store.image.Shelver;
import io.varve.store.image.TableImage;
import io.varve.store.tail.FreshOrigin;
import io.varve.store.tail.FreshOrigin.Visibility;
import io.varve.store.tail.Tail;
import io.varve.store.tail.TailBlocks;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A store's share of one table, kept in step with the timeline.
 *
 * <p>Each snapshot is first prepared, which starts to load what it adds, and later published, which
 * gives each of its origins exactly one place to be read. Both happen in commit order, on the loop.
 */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
public final class TableReplica {
  private final Share share;
  private final SegmentCache cache;
  private final Tail tail;
  private final Mirrors mirrors;
  private final Arrivals arrivals;
  private final Settler settler;
  private final Runnable onNews;

  private Shelver shelver;
  private @Nullable TableView followed;
  private @Nullable TableView prepared;
  private @Nullable TableView published;
  private BucketArray<BucketImage> images = BucketArray.empty();
  private final SortedSet<Long> outdated = new TreeSet<>();
  private @Nullable TableImage latest;

  /** {@code onNews} is told when publishing the same snapshot again would show more. */
  public TableReplica(
      Surroundings around,
      SegmentCache cache,
      Share share,
      BooleanSupplier scansQueue,
      Runnable onNews) {
    this.share = share;
    this.cache = cache;
    this.onNews = onNews;
    tail =
        new Tail(
            around.bounds().tailBytes(),
            new TailBlocks(
                around.loop(), around.sorters(), around.bounds().loopSortRows(), this::noteNews));
    mirrors =
        new Mirrors(
            new TaskMirror.Target(
                around.loop(),
                around.rpc(),
                around.pace(),
                tail,
                share,
                scansQueue,
                this::noteNews));
    shelver = new Shelver(around.loop(), cache::nextId);
    arrivals = new Arrivals(around, cache, tail, mirrors, share, this::moved);
    settler = new Settler(around.loop(), cache, tail, this::moved);
  }

  Share share() {
    return share;
  }

  long tailBytes() {
    return tail.bytes();
  }

  /**
   * Starts to load what a snapshot adds.
   *
   * @param goal this view, or a later one that the store is catching up with. What that no longer
   *     has is left to the query that needs it.
   */
  Arrivals.Loading prepare(
      TableView table, TableView goal, LongFunction<@Nullable Node> nodeOfSession) {
    followWriters(table, nodeOfSession);
    List<Entry> added = new ArrayList<>();
    table.forEachChangedBucket(
        orEmpty(prepared, table),
        (before, after) -> {
          if (after != null) {
            for (Entry entry : after.committed()) {
              if (share.overlaps(entry)
                  && (before == null || before.findCommitted(entry.key()) == null)) {
                added.add(entry);
              }
            }
          }
        });
    boolean cold = prepared == null;
    prepared = table;
    return arrivals.bring(added, entry -> goal == table || has(goal, entry), cold);
  }

  private static boolean has(TableView table, Entry entry) {
    Bucket bucket = table.bucket(bucketOf(table, entry));
    return bucket != null && bucket.findCommitted(entry.key()) != null;
  }

  private static long bucketOf(TableView table, Entry entry) {
    return table.schema().segmentGranularity().floor(entry.stored().summary().minTime());
  }

  /** Starts to copy the live rows of a snapshot's tasks. */
  public void followWriters(TableView table, LongFunction<@Nullable Node> nodeOfSession) {
    mirrors.follow(table.tasks(), nodeOfSession);
    table.forEachChangedBucket(
        orEmpty(followed, table),
        (before, after) -> mirrors.exchange(pendingOf(before), pendingOf(after)));
    followed = table;
  }

  private static List<Entry> pendingOf(@Nullable Bucket bucket) {
    return bucket == null ? List.of() : bucket.pending();
  }

  /** Whether a task that has rows was first asked for them after the given time, in vain so far. */
  public boolean firstAnswerDueSince(long nanos) {
    return mirrors.firstAnswerDueSince(nanos);
  }

  public boolean reaches(LiveCut cut) {
    return mirrors.cut().reaches(cut);
  }

  /**
   * Freezes a prepared snapshot, with the live rows that have arrived.
   *
   * @param nextOrigin the snapshot knows of every origin below this
   */
  public TableImage publish(TableView table, long commit, long nextOrigin) {
    if (latest != null && table == published && table.tasks().isEmpty()) {
      return latest;
    }
    table.forEachChangedBucket(
        orEmpty(published, table),
        (before, after) -> outdated.add(Objects.requireNonNullElse(after, before).start()));
    published = table;
    SortedMap<Long, Optional<BucketImage>> changes = new TreeMap<>();
    for (long start : outdated) {
      Optional<BucketImage> old = images.at(start);
      old.ifPresent(image -> image.fresh().forEach(copy -> copy.visibility = Visibility.HIDDEN));
      changes.put(start, Optional.ofNullable(table.bucket(start)).map(this::resolve));
      old.ifPresent(this::releaseFiles);
    }
    if (!outdated.isEmpty()) {
      tail.dropHidden(commit, nextOrigin);
    }
    outdated.clear();
    images = images.with(changes);
    mirrors.retain(table.tasks());
    latest =
        new TableImage(
            table.schema(),
            share.slots(),
            shelver.with(changes, table.schema().segmentGranularity()),
            tail.freeze(table.schema(), mirrors.withHoles(commit)),
            mirrors.cut(),
            mirrors.wholeUntilNanos(table.tasks(), commit, nextOrigin));
    return latest;
  }

  /**
   * Takes over the shelves of a replica with other slots, which will publish no more. The results
   * cached for files that both have then stay in use.
   */
  void succeed(TableReplica predecessor) {
    shelver = predecessor.shelver;
    outdated.addAll(shelver.buckets());
  }

  /** Moves origins that no merge has taken from the tail to their files, and shelves files. */
  void settle() {
    settler.settle();
    if (shelver.promote()) {
      noteNews();
    }
  }

  public void close() {
    mirrors.stop();
    images.values().forEach(this::releaseFiles);
    images = BucketArray.empty();
  }

  private void noteNews() {
    latest = null;
    onNews.run();
  }

  private void moved(Entry entry) {
    if (published != null) {
      outdated.add(bucketOf(published, entry));
      noteNews();
    }
  }

  private BucketImage resolve(Bucket bucket) {
    long coverage = 0;
    List<HeldFile> files = new ArrayList<>();
    List<FreshOrigin> fresh = new ArrayList<>();
    for (Entry entry : bucket.committed()) {
      coverage += ScanReply.coverageOf(entry.origin());
      if (!share.overlaps(entry)) {
        continue;
      }
      FreshOrigin copy = tail.whole(entry);
      if (copy == null || copy.settled) {
        files.add(hold(entry));
      } else {
        copy.visibility = Visibility.COMMITTED;
        copy.committed = entry;
        fresh.add(copy);
      }
    }
    for (Entry entry : bucket.pending()) {
      coverage += ScanReply.coverageOf(entry.origin());
      FreshOrigin copy = tail.live(entry.origin(), entry.owner());
      copy.visibility = Visibility.LIVE;
      fresh.add(copy);
    }
    return new BucketImage(coverage, files, fresh);
  }

  private HeldFile hold(Entry entry) {
    SegmentSummary summary = entry.stored().summary();
    return new HeldFile(
        cache.hold(entry.stored().file()),
        share.slotsOf(entry),
        summary.minTime(),
        summary.maxTime(),
        summary.rows());
  }

  private void releaseFiles(BucketImage image) {
    image.files().forEach(file -> cache.release(file.copy()));
  }

  private static TableView orEmpty(@Nullable TableView earlier, TableView table) {
    return earlier == null ? table.withBuckets(List.of()) : earlier;
  }
}
