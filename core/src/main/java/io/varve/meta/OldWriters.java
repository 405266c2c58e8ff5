package io.varve.meta;

import io.varve.base.Loop;
import io.varve.cluster.api.WriterApi;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Nodes of 0.5.0 send no pulses. So a replica pings such writers, and takes an answer for one.
 *
 * @param open the open sessions
 * @param underLease whether this replica leads and has had a session's heartbeat. That counts as a
 *     pulse too, for a writer that replicas cannot call.
 */
record OldWriters(Supplier<List<Node>> open, LongPredicate underLease, Rpc rpc, Loop loop) {
  private static final Duration PING_EVERY = Duration.ofMillis(500);

  /** The sessions whose silence means something. */
  List<Node> andNewerNodes() {
    return open.get().stream().filter(node -> node.protocol() >= 6 || isOne(node)).toList();
  }

  void pingFor(LongConsumer pulse) {
    loop.schedule(PING_EVERY, () -> pingFor(pulse));
    for (Node writer : open.get().stream().filter(OldWriters::isOne).toList()) {
      if (underLease.test(writer.session())) {
        pulse.accept(writer.session());
      } else {
        loop.await(
            rpc.call(writer.rpc(), WriterApi.PING, Empty.INSTANCE, PING_EVERY),
            _ -> pulse.accept(writer.session()),
            _ -> {});
      }
    }
  }

  private static boolean isOne(Node node) {
    return node.protocol() < 6 && node.role().equals(Node.WRITER);
  }
}
