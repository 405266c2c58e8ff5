package io.varve.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.http.HttpRoutes;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import io.varve.transport.ClusterKey;
import org.jspecify.annotations.Nullable;

/**
 * What a process gives to its role. The process owns and closes all of it.
 *
 * @param clusterKey what any further connection between nodes must present and demand, if set
 */
public record NodeContext(
    NodeConfig config,
    ObjectStore objects,
    Rpc rpc,
    RpcServer rpcServer,
    HttpRoutes routes,
    MeterRegistry metrics,
    @Nullable ClusterKey clusterKey) {

  public NodeContext(
      NodeConfig config,
      ObjectStore objects,
      Rpc rpc,
      RpcServer rpcServer,
      HttpRoutes routes,
      MeterRegistry metrics) {
    this(config, objects, rpc, rpcServer, routes, metrics, null);
  }
}
