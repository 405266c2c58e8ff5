package io.varve.store.replica;

import io.varve.cluster.api.ScanReply;
import io.varve.segment.SegmentSummary;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.BucketImage;
import io.varve.store.image.HeldFile;
import io.varve.store.tail.Tail;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each entry of a table is read: in the tail, from its file, or nowhere because it has no
 * rows in the share. It is told only what changes.
 */
final class EntryPlaces {
  /** One bucket's places. */
  private static final class Places {
    final Long2ObjectMap<HeldFile> files = new Long2ObjectLinkedOpenHashMap<>(2);

    /** The files as they were last handed out, or null if they have changed since. */
    @Nullable List<HeldFile> listed;

    long coverageWithoutFiles;
    int entries;
  }

  private final FollowedShards share;
  private final SegmentCache cache;
  private final @Nullable Tail tail;
  private final Long2ObjectMap<Places> buckets = new Long2ObjectLinkedOpenHashMap<>();
  private final LongSet changed = new LongOpenHashSet();

  /** Without a tail, pending entries are empty and committed ones are read from their files. */
  EntryPlaces(FollowedShards share, SegmentCache cache, @Nullable Tail tail) {
    this.share = share;
    this.cache = cache;
    this.tail = tail;
  }

  /** Moves from one view of the table to another. */
  void follow(TableView earlier, TableView table) {
    table.forEachChangedBucket(
        earlier,
        (before, after) -> {
          long start = Objects.requireNonNullElse(after, before).start();
          Places places = buckets.computeIfAbsent(start, _ -> new Places());
          Bucket own = before == null && after != null ? addOthers(places, after) : after;
          Bucket.compare(before, own, entry -> remove(places, entry), entry -> add(places, entry));
          changed.add(start);
        });
  }

  /** Adds a new bucket's entries in other slots without unpacking them, and gives the rest. */
  private Bucket addOthers(Places places, Bucket bucket) {
    Bucket own = share.partOf(bucket);
    places.entries += bucket.committed().size() - own.committed().size();
    places.coverageWithoutFiles += ScanReply.coverageOf(bucket) - ScanReply.coverageOf(own);
    return own;
  }

  private void add(Places places, Entry entry) {
    places.entries++;
    if (!share.overlaps(entry) || (tail == null ? entry.data() == null : tail.show(entry))) {
      places.coverageWithoutFiles += ScanReply.coverageOf(entry.origin());
    } else {
      addFile(places, entry);
    }
  }

  private void addFile(Places places, Entry entry) {
    SegmentSummary summary = entry.stored().summary();
    places.listed = null;
    places.files.put(
        entry.origin(),
        new HeldFile(
            entry.origin(),
            entry.lastCommit(),
            cache.hold(entry.stored()),
            share.slotsOf(entry),
            summary.minTime(),
            summary.maxTime(),
            summary.rows(),
            entry.fresh()));
  }

  private void remove(Places places, Entry entry) {
    places.entries--;
    HeldFile file = entry.data() == null ? null : places.files.remove(entry.origin());
    if (file != null) {
      places.listed = null;
      cache.release(file.copy());
    } else if (!share.overlaps(entry) || (tail != null && tail.hide(entry))) {
      places.coverageWithoutFiles -= ScanReply.coverageOf(entry.origin());
    }
  }

  /** Reads an entry of a bucket from its file, if it is still read in the tail. */
  void spill(long start, Entry entry) {
    if (tail != null && tail.hide(entry)) {
      Places places = buckets.get(start);
      places.coverageWithoutFiles -= ScanReply.coverageOf(entry.origin());
      addFile(places, entry);
      changed.add(start);
      cache.preload(places.files.get(entry.origin()).copy());
    }
  }

  /** Has some buckets count as changed. */
  void touch(Collection<Long> starts) {
    changed.addAll(starts);
  }

  /** The buckets that have changed since the last call. One that has gone is empty. */
  SortedMap<Long, Optional<BucketImage>> takeChanges() {
    SortedMap<Long, Optional<BucketImage>> changes = new TreeMap<>();
    changed.forEach((long start) -> changes.put(start, imageOf(start)));
    changed.clear();
    return changes;
  }

  private Optional<BucketImage> imageOf(long start) {
    Places places = buckets.get(start);
    if (places == null || places.entries == 0) {
      buckets.remove(start);
      return Optional.empty();
    }
    if (places.listed == null) {
      places.listed = List.copyOf(places.files.values());
    }
    return Optional.of(new BucketImage(places.coverageWithoutFiles, places.listed));
  }

  /** Lets go of the files. The cache keeps them for a while, and fetches them again if need be. */
  void close() {
    buckets
        .values()
        .forEach(places -> places.files.values().forEach(file -> cache.release(file.copy())));
    buckets.clear();
  }
}
