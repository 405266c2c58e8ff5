package io.varve.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executors;

/** Stands before a router and makes it seem faulty. */
final class TamperingProxy implements AutoCloseable {
  /** A request on its way to the router. */
  record Request(String verb, String path, String contentType, String body) {
    Reply sendTo(VarveClient router) {
      return router.send(verb, path, contentType, body.getBytes(UTF_8));
    }

    Request with(String newPath, String newBody) {
      return new Request(verb, newPath, contentType, newBody);
    }
  }

  interface Tamper {
    Reply handle(Request request, VarveClient router);
  }

  private final HttpServer server;

  TamperingProxy(VarveClient router, Tamper tamper) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", exchange -> reply(exchange, tamper.handle(read(exchange), router)));
    server.start();
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static Request read(HttpExchange exchange) throws IOException {
    return new Request(
        exchange.getRequestMethod(),
        exchange.getRequestURI().toString(),
        exchange.getRequestHeaders().getFirst("Content-Type"),
        new String(exchange.getRequestBody().readAllBytes(), UTF_8));
  }

  private static void reply(HttpExchange exchange, Reply reply) throws IOException {
    try (exchange) {
      reply.headers().map().entrySet().stream()
          .filter(header -> header.getKey().regionMatches(true, 0, "X-Varve", 0, 7))
          .forEach(header -> exchange.getResponseHeaders().put(header.getKey(), header.getValue()));
      byte[] body = reply.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
