package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.varve.base.Mappers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The two requests of a schema registry's documented REST API that a consumer makes. */
public final class MockRegistry implements AutoCloseable {
  public static final String USERNAME = "reader";
  public static final String PASSWORD = "hunter2";

  volatile boolean failing;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<String, Map<String, Object>> answers = new ConcurrentHashMap<>();
  private int lastId;

  public MockRegistry() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Makes version 1 of a subject, whose references are named as their subjects are. */
  public int register(String subject, String type, String schema, String... references) {
    Map<String, Object> answer = new HashMap<>(Map.of("schema", schema));
    if (!type.equals("AVRO")) {
      answer.put("schemaType", type);
    }
    answer.put(
        "references",
        Stream.of(references)
            .map(name -> Map.of("name", name, "subject", name, "version", 1))
            .toList());
    String query = type.equals("PROTOBUF") ? "?format=serialized" : "";
    answers.put("/schemas/ids/" + ++lastId + query, answer);
    // As if the subject had been soft-deleted since.
    answers.put(
        "/subjects/"
            + URLEncoder.encode(subject, UTF_8)
            + "/versions/1?deleted=true"
            + query.replace('?', '&'),
        answer);
    return lastId;
  }

  private void answer(HttpExchange exchange) throws IOException {
    String login =
        "Basic " + Base64.getEncoder().encodeToString((USERNAME + ":" + PASSWORD).getBytes(UTF_8));
    Map<String, Object> found =
        answers.get(
            exchange
                .getRequestURI()
                .toString()
                .replaceFirst("subject=[^&]*&|\\?subject=[^&]*$", ""));
    if (failing) {
      send(
          exchange, 500, Map.of("error_code", 50001, "message", "Error in the backend data store"));
    } else if (!login.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      send(exchange, 401, Map.of("error_code", 401, "message", "Unauthorized"));
    } else if (found == null) {
      send(exchange, 404, Map.of("error_code", 40403, "message", "Schema not found"));
    } else {
      send(exchange, 200, found);
    }
  }

  private static void send(HttpExchange exchange, int status, Map<String, Object> answer)
      throws IOException {
    try (exchange) {
      byte[] body = Mappers.JSON.writeValueAsBytes(answer);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
