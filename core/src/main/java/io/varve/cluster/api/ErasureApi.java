package io.varve.cluster.api;

import io.varve.base.Since;
import io.varve.rpc.Method;

/** What the metadata leader asks of each node that keeps rows or statements on its disk. */
public final class ErasureApi {
  /**
   * Whether the node's disk is clear of what an erasure has hidden. It deletes what it can first.
   */
  @Since(5)
  public static final Method<Erased, Boolean> CLEAR =
      Method.of("node.clearErased", Erased.class, Boolean.class);

  /**
   * An erasure's commit.
   *
   * @param table its id, or 0 if it has been dropped
   */
  public record Erased(long table, long commit) {}

  private ErasureApi() {}
}
