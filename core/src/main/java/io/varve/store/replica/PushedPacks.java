package io.varve.store.replica;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.WriterApi;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.store.env.StoreEnv;
import io.varve.timeline.Node;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks writers for the rows that were pushed to them. One that reaches the leader but not this
 * store goes on committing, and would hold up an epoch with each batch. So after one timeout it is
 * only pinged, until it answers.
 */
final class PushedPacks {
  private final StoreEnv env;

  /** By address, since such a writer may keep losing its session. */
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  PushedPacks(StoreEnv env) {
    this.env = env;
  }

  void noteSilent(String address) {
    silent.add(address);
  }

  boolean isWorthAsking(Node writer) {
    if (!silent.contains(writer.rpc())) {
      return true;
    }
    var _ = call(writer, WriterApi.PING, Empty.INSTANCE).thenRun(() -> silent.remove(writer.rpc()));
    return false;
  }

  CompletableFuture<LiveChunk> read(Node writer, LiveApi.PackRead request) {
    return call(writer, LiveApi.READ_PACK, request)
        .whenComplete((_, failure) -> {
          if (failure != null && VarveException.of(failure).code() == ErrorCode.TIMEOUT) {
            noteSilent(writer.rpc());
          }
        });
  }

  private <Q, R> CompletableFuture<R> call(Node writer, Method<Q, R> method, Q request) {
    return env.rpc().call(writer.rpc(), method, request, env.pace().overdue());
  }
}
