package io.varve.store.replica;

import io.varve.schema.ShardRanges;
import io.varve.store.cache.BulkLoads;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.timeline.Entry;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;

/** Keeps the output of running replaces loaded, so that a new version is warm when it commits. */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
final class StagedFiles {
  private final SegmentCache cache;
  private final BulkLoads inTurn;
  private List<ReplaceLock> locks = List.of();
  private List<CachedSegment> held = List.of();

  StagedFiles(SegmentCache cache, BulkLoads inTurn) {
    this.inTurn = inTurn;
    this.cache = cache;
  }

  void follow(Timeline timeline, ShardRanges placed) {
    if (timeline.locks() == locks) {
      return;
    }
    locks = timeline.locks();
    List<CachedSegment> next = new ArrayList<>();
    for (ReplaceLock lock : locks) {
      List<FollowedShards> shares =
          timeline.requireTable(lock.table()).width().shareOf(placed).ranges().stream()
              .map(range -> new FollowedShards(lock.schema().keyColumn(), range))
              .toList();
      lock.staged().stream()
          .flatMap(bucket -> bucket.committed().stream())
          .map(Entry::stored)
          .filter(segment -> shares.stream().anyMatch(share -> share.mayOverlap(segment)))
          .forEach(segment -> next.add(cache.hold(segment)));
    }
    // So little is loaded at the commit in any case, and later rows would wait for that.
    boolean certain = cache.isLittle(next.stream().mapToLong(CachedSegment::length).sum());
    next.stream()
        .filter(file -> file.segment == null)
        .forEach(certain ? inTurn::preloadAnyway : inTurn::preload);
    held.forEach(cache::release);
    held = next;
  }
}
