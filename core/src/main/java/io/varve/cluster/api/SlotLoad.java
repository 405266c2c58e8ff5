package io.varve.cluster.api;

import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.schema.ShardRanges;
import java.util.List;
import java.util.Map;

/**
 * What each slot has cost a store since it was last asked, for the leader to place shards by.
 *
 * @param loaded the ranges that it follows and has loaded
 * @param work for each table that has cost anything
 * @param prepared by table, the next width for which it has loaded what lies in those ranges
 */
public record SlotLoad(ShardRanges loaded, List<Work> work, Map<Long, Integer> prepared) {
  public static final Method<Empty, SlotLoad> TAKE =
      new Method<>("store.load", Empty.CODEC, Codec.of(SlotLoad.class));

  /** What a store has for scans, and for fresh rows. */
  public record Room(int cores, long tailBytes) {
    public static final Room UNKNOWN = new Room(1, Long.MAX_VALUE);
  }

  /**
   * One table's cost.
   *
   * @param freshRows by slot, the rows that the store took in from writers
   * @param scanNanos by slot, the processor time of its scans
   */
  public record Work(long table, long[] freshRows, long[] scanNanos, Room room) {}
}
