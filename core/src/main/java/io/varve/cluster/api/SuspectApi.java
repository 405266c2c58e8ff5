package io.varve.cluster.api;

import io.varve.base.Since;
import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import java.util.List;

/** How nodes tell each other of work that may fill a heap. See {@link io.varve.base.Suspects}. */
public final class SuspectApi {
  /** From a node that ran out of memory and is back, to those that take over its work. */
  @Since(5)
  public static final Method<Blamed, Empty> BLAME =
      new Method<>("node.blame", Codec.of(Blamed.class), Empty.CODEC);

  /** From a store to every router, if its heap is filling while a suspect scan runs. */
  @Since(5)
  public static final Method<SuspectScan, Empty> SUSPECT_SCAN =
      new Method<>("router.suspectScan", Codec.of(SuspectScan.class), Empty.CODEC);

  /** To the same nodes, whenever the routine work under which a heap is filling changes. */
  @Since(5)
  public static final Method<Filling, Empty> FILLING =
      new Method<>("node.filling", Codec.of(Filling.class), Empty.CODEC);

  public record Filling(String node, List<String> names) {}

  public record Blamed(List<String> names, String victim, long forMillis) {}

  public record SuspectScan(String store, long scan) {}

  private SuspectApi() {}
}
