package io.varve.cluster.api;

import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.schema.ShardRanges;

/**
 * What each slot has cost a store since it was last asked, for the leader to place shards by.
 *
 * @param loaded the ranges that it follows and has loaded
 * @param freshRows by slot, the rows that it took in from writers
 * @param scanNanos by slot, the processor time of its scans
 */
public record SlotLoad(ShardRanges loaded, long[] freshRows, long[] scanNanos) {
  public static final Method<Empty, SlotLoad> TAKE =
      new Method<>("store.load", Empty.CODEC, Codec.of(SlotLoad.class));
}
