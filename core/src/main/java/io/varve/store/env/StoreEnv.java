package io.varve.store.env;

import io.varve.base.Loop;
import io.varve.base.Suspects;
import io.varve.cluster.api.LivePace;
import io.varve.objects.ObjectStore;
import io.varve.query.exec.MemoryPool;
import io.varve.rpc.Rpc;
import io.varve.store.cache.LocalCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.scheduler.CoreShares;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * What a store is built on. A process gives it real threads and sockets, and a simulation its own.
 *
 * @param storageStruggles whether its last request failed, or one is taking long
 * @param loaders runs what blocks on object storage or the disk
 * @param sorters merges large blocks of fresh rows
 * @param cores divides them among scans and other work
 * @param lanes how many threads one scan may use
 */
public record StoreEnv(
    Loop loop,
    Rpc rpc,
    ObjectStore objects,
    BooleanSupplier storageStruggles,
    LocalCopies copies,
    Executor loaders,
    SegmentCache.Fetchers fetchers,
    Executor sorters,
    CoreShares cores,
    int lanes,
    LivePace pace,
    SlotMeter meter,
    Suspects suspects,
    Bounds bounds) {

  /**
   * How much a store may hold.
   *
   * @param cacheBytes copies of segments
   * @param tailBytes fresh rows of all tables together
   * @param retainedBytes fresh rows that have left the tails, and that scans still have
   * @param loopSortRows a merge of so many fresh rows leaves the loop for the sorters
   * @param scanBytes the working memory of one scan
   * @param allScans that of all scans together
   * @param resultBytes cached partial results; 0 for none
   * @param unmergedSegments small appends of all tables that wait for merges
   */
  public record Bounds(
      long cacheBytes,
      long tailBytes,
      long retainedBytes,
      int loopSortRows,
      long scanBytes,
      MemoryPool allScans,
      long resultBytes,
      long unmergedSegments) {}
}
