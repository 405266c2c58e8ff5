package io.varve.cluster.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.varve.http.HttpRoutes;
import io.varve.http.Tokens;
import io.varve.rpc.Rpc;
import io.varve.rpc.RpcServer;
import io.varve.transport.Transport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a process gives to its role. The process owns and closes all of it.
 *
 * @param problem what an operator must know of the process itself, or the empty string
 */
public record NodeContext(
    NodeConfig config,
    MemoryLedger memory,
    Identity identity,
    StreamKeys streamKeys,
    MeteredObjects objects,
    Rpc rpc,
    RpcServer rpcServer,
    HttpRoutes routes,
    Transport transport,
    @Nullable SslContext tls,
    Tokens tokens,
    MeterRegistry metrics,
    Supplier<String> problem) {}
