package io.varve.cluster.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.http.HttpRoutes;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;

/** What a process gives to its role. The process owns and closes all of it. */
public record NodeContext(
    NodeConfig config,
    Identity identity,
    StreamKeys streamKeys,
    MeteredObjects objects,
    Rpc rpc,
    RpcServer rpcServer,
    HttpRoutes routes,
    MeterRegistry metrics) {}
