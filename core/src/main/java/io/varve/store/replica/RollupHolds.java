package io.varve.store.replica;

import io.varve.base.Interval;
import io.varve.cluster.BucketArray;
import io.varve.cluster.RollupCover;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.FileSet;
import io.varve.store.image.HeldFile;
import io.varve.store.image.HeldRollup;
import io.varve.store.image.TableImage;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Holds one share's files of a table's stored rollups. It is told only what changes. */
final class RollupHolds {
  private static final int FAVOURED_PART = 4;

  /** Further back, queries mostly read the rollups of longer spans. */
  private static final int FAVOURED_SPANS = 36;

  private final ShardRange range;
  private final SegmentCache cache;
  private Rollups followed = Rollups.NONE;
  private List<BucketArray<HeldRollup>> held = TableImage.NO_ROLLUPS;

  RollupHolds(ShardRange range, SegmentCache cache) {
    this.range = range;
    this.cache = cache;
  }

  /** See {@link TableImage#rollups}. */
  List<BucketArray<HeldRollup>> held() {
    return held;
  }

  /** Moves on to other rollups, and gives those that are new. */
  List<HeldRollup> follow(Rollups next) {
    List<HeldRollup> gained = new ArrayList<>();
    Map<Integer, SortedMap<Long, Optional<HeldRollup>>> changes = new TreeMap<>();
    followed
        .builtIndex()
        .compareWith(
            next.builtIndex(),
            (older, newer) -> {
              Interval span = Objects.requireNonNullElse(newer, older).span();
              int level = Rollups.LENGTHS.indexOf(Rollups.lengthOf(span));
              Optional<HeldRollup> successor = Optional.ofNullable(newer).map(this::hold);
              successor.ifPresent(gained::add);
              held.get(level).at(span.start()).ifPresent(this::release);
              changes.computeIfAbsent(level, _ -> new TreeMap<>()).put(span.start(), successor);
            });
    followed = next;
    List<BucketArray<HeldRollup>> levels = new ArrayList<>(held);
    changes.forEach((level, changed) -> levels.set(level, levels.get(level).with(changed)));
    held = levels;
    return gained;
  }

  /**
   * Loads files while there is room, first those of recent times that take few bytes a day. A layer
   * is loaded in any case if its like, from its time until now, would fit in a part of the cache.
   * Raw rows that nobody has read then make way for it.
   */
  void preload(List<HeldRollup> rollups) {
    record Ranked(FileSet files, double bytes, boolean favoured) {}
    List<Ranked> layers = new ArrayList<>();
    for (HeldRollup rollup : rollups) {
      Interval span = rollup.stored().span();
      double spans = cache.spansSince(span);
      for (HeldRollup.Layer layer : rollup.layers()) {
        double bytes =
            spans * layer.files().all().stream().mapToDouble(file -> file.copy().length()).sum();
        boolean favoured =
            spans <= FAVOURED_SPANS && bytes * FAVOURED_PART <= (double) cache.capacityBytes();
        layers.add(new Ranked(layer.files(), bytes, favoured));
      }
    }
    // The cache starts with the latest request.
    layers.sort(Comparator.comparingDouble(Ranked::bytes).reversed());
    for (Ranked layer : layers) {
      layer.files.all().stream()
          .map(HeldFile::copy)
          .forEach(layer.favoured ? cache::preloadFavourite : cache::preload);
    }
  }

  /** Lets go of the files. The cache keeps them for a while, and fetches them again if need be. */
  void close() {
    follow(Rollups.NONE);
  }

  private HeldRollup hold(StoredRollup rollup) {
    return new HeldRollup(
        cache.nextId(),
        rollup,
        RollupCover.layersOf(rollup).map(layer -> hold(rollup, layer)).toList());
  }

  /** A rollup has the rows of all stripes, and whoever reads a slot's first stripe reads it. */
  private HeldRollup.Layer hold(StoredRollup rollup, StoredRollup.Layer layer) {
    List<HeldFile> files =
        layer.files().stream()
            .filter(file -> range.hasStripe(0) && (file.summary().slots() & range.slots()) != 0)
            .map(file -> hold(rollup, file))
            .toList();
    return new HeldRollup.Layer(
        layer.shape().inSlots(Slots.ALL),
        layer.shape().ownKey(),
        new FileSet(cache.nextId(), files));
  }

  private HeldFile hold(StoredRollup rollup, StoredSegment file) {
    CachedSegment copy = cache.hold(file);

    Interval span = rollup.span();
    return new HeldFile(
        rollup.origin(),
        rollup.cut(),
        copy,
        file.summary().slots(),
        span.start(),
        span.end() - 1,
        file.summary().rows());
  }

  private void release(HeldRollup rollup) {
    rollup
        .layers()
        .forEach(layer -> layer.files().all().forEach(file -> cache.release(file.copy())));
  }
}
