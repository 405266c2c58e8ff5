package io.varve.store.env;

import io.varve.base.Loop;
import io.varve.cluster.LivePace;
import io.varve.objects.ObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.rpc.Rpc;
import io.varve.store.cache.LocalCopies;
import java.util.concurrent.Executor;

/**
 * What a store is built on. A process gives it real threads and sockets, and a simulation its own.
 *
 * @param sideLoop builds ad hoc images, which on the main loop would hold up snapshots
 * @param loaders runs what blocks on object storage or the disk
 * @param sorters merges large blocks of fresh rows
 * @param quickScans runs the start of a scan that had to wait
 * @param longScans runs the rest, in slices
 * @param slowScans runs scans whose rows cost too much to slice, on {@link #slowLanes} threads
 * @param lanes how many threads one scan may use
 */
public record Surroundings(
    Loop loop,
    Loop sideLoop,
    Rpc rpc,
    ObjectStore objects,
    LocalCopies copies,
    Executor loaders,
    Executor sorters,
    Executor quickScans,
    Executor longScans,
    Executor slowScans,
    int lanes,
    LivePace pace,
    Bounds bounds) {

  public Surroundings forAdHocImages() {
    return new Surroundings(
        sideLoop,
        sideLoop,
        new AdHocPolls(rpc),
        objects,
        copies,
        loaders,
        _ -> {}, // For one scan, sorting would cost more than it saves.
        quickScans,
        longScans,
        slowScans,
        lanes,
        pace,
        bounds);
  }

  public static int slowLanes(int lanes) {
    return Math.ceilDiv(lanes, 2);
  }

  /**
   * How much a store may hold.
   *
   * @param cacheBytes copies of segments
   * @param tailBytes fresh rows of one table
   * @param loopSortRows a merge of so many fresh rows leaves the loop for the sorters
   * @param scanBytes the working memory of one scan
   * @param allScans that of all scans together
   * @param resultBytes cached partial results; 0 for none
   */
  public record Bounds(
      long cacheBytes,
      long tailBytes,
      int loopSortRows,
      long scanBytes,
      MemoryPool allScans,
      long resultBytes) {}
}
