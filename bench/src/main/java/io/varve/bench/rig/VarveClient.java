package io.varve.bench.rig;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A blocking client of the public HTTP API. The named calls fail on any status but 2xx; {@link
 * #send} returns every status. A broken connection is an {@link UncheckedIOException}.
 */
public final class VarveClient {
  public static final String JSON = "application/json";
  public static final String NDJSON = "application/x-ndjson";
  public static final String CSV = "text/csv";

  /** The header for a cluster with credentials, from {@code VARVE_TOKEN}. */
  public static final Optional<String> AUTHORIZATION =
      Optional.ofNullable(System.getenv("VARVE_TOKEN")).map(token -> "Bearer " + token);

  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** One HTTP response. */
  public record Reply(int status, HttpHeaders headers, String body) {
    public boolean ok() {
      return status / 100 == 2;
    }

    public Reply orThrow() {
      if (!ok()) {
        throw new IllegalStateException("HTTP " + status + ": " + body);
      }
      return this;
    }

    public JsonNode json() {
      return Mappers.JSON.readTree(body);
    }

    /** The snapshot that a query was planned on, or -1 if the server names none. */
    public long commit() {
      return headers.firstValueAsLong("X-Varve-Commit").orElse(-1);
    }

    public boolean stale() {
      return headers.firstValue("X-Varve-Stale").isPresent();
    }

    public boolean lagging() {
      return headers.firstValue("X-Varve-Lagging").isPresent();
    }

    public @Nullable String age() {
      return headers.firstValue("X-Varve-Age").orElse(null);
    }

    public boolean partial() {
      return headers.firstValue("X-Varve-Live").isPresent();
    }
  }

  private final URI base;
  private final Duration timeout;
  private final Optional<String> authorization;

  public VarveClient(URI base) {
    this(base, DEFAULT_TIMEOUT);
  }

  public VarveClient(URI base, Duration timeout) {
    this(base, timeout, AUTHORIZATION);
  }

  private VarveClient(URI base, Duration timeout, Optional<String> authorization) {
    this.base = base;
    this.timeout = timeout;
    this.authorization = authorization;
  }

  public VarveClient withToken(String token) {
    return new VarveClient(base, timeout, Optional.of("Bearer " + token));
  }

  public URI base() {
    return base;
  }

  public void putTable(String table, String specJson) {
    send("PUT", "/v1/tables/" + table, specJson).orThrow();
  }

  /** Starts reading a Kafka topic of JSON records from its beginning. */
  public void putStream(String table, String stream, String broker, String topic, int tasks) {
    Map<String, Object> spec =
        Map.of(
            "topic",
            topic,
            "consumer",
            Map.of("bootstrap.servers", broker),
            "format",
            "json",
            "tasks",
            tasks,
            "startAt",
            "earliest");
    send("PUT", "/v1/tables/" + table + "/streams/" + stream, toJson(spec)).orThrow();
  }

  public JsonNode stream(String table, String stream) {
    return get("/v1/tables/" + table + "/streams/" + stream);
  }

  /** Appends a batch without a producer, and returns its commit. */
  public long append(String table, String ndjson) {
    return send("POST", "/v1/tables/" + table + "/append", NDJSON, utf8(ndjson))
        .orThrow()
        .json()
        .path("commit")
        .asLong();
  }

  /** Sends a producer's batch once, and returns whatever the node answers. */
  public Reply append(String table, String producer, long seq, String contentType, byte[] rows) {
    return send("POST", appendPath(table, producer, seq), contentType, rows);
  }

  public static String appendPath(String table, String producer, long seq) {
    return "/v1/tables/" + table + "/append?producer=" + producer + "&seq=" + seq;
  }

  /** The rows of a query, as an array of objects. */
  public JsonNode rows(String sql) {
    return sql(sql, Map.of()).orThrow().json();
  }

  /** Runs a query, and returns whatever the router answers. */
  public Reply sql(String sql, Map<String, ?> context) {
    return send("POST", "/druid/v2/sql", toJson(Map.of("query", sql, "context", context)));
  }

  /** Starts a compaction, and returns its job. */
  public String compact(String table, Interval interval) {
    String body = toJson(Map.of("interval", interval.toString()));
    return job(send("POST", "/v1/tables/" + table + "/compact", body));
  }

  /** Starts a SQL REPLACE, and returns its job. Sending a request id again finds the same job. */
  public String replace(String sql, String requestId) {
    return job(send("POST", "/v1/sql/task", toJson(Map.of("query", sql, "requestId", requestId))));
  }

  public JsonNode job(String id) {
    return get("/v1/jobs/" + id);
  }

  /** Waits until a job has succeeded or failed, and returns its last status. */
  public JsonNode awaitJob(String id, Duration limit) {
    Processes.await(
        "job " + id, limit, () -> job(id).path("state").asString().matches("succeeded|failed"));
    return job(id);
  }

  public JsonNode timeline(String table, Interval interval) {
    return get("/v1/tables/" + table + "/timeline?interval=" + interval);
  }

  public JsonNode status() {
    return get("/v1/status");
  }

  /** A node's metrics by name, as whole numbers. Of those that differ only in labels, the first. */
  public Map<String, Long> metrics() {
    return exactMetrics().entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, metric -> metric.getValue().longValue()));
  }

  public Map<String, Double> exactMetrics() {
    return send("GET", "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith("varve_"))
        .collect(
            Collectors.toMap(
                line -> line.split("[ {]", 2)[0],
                line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                (first, _) -> first));
  }

  public JsonNode get(String path) {
    return send("GET", path, "").orThrow().json();
  }

  /** Sends a JSON body, or none if it is empty. */
  public Reply send(String verb, String path, String json) {
    return send(verb, path, JSON, utf8(json));
  }

  public Reply send(String verb, String path, String contentType, byte[] body) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(base.resolve(path))
            .timeout(timeout)
            .header("Content-Type", contentType)
            .method(verb, HttpRequest.BodyPublishers.ofByteArray(body));
    authorization.ifPresent(value -> builder.header("Authorization", value));
    HttpRequest request = builder.build();
    try {
      HttpResponse<String> response = HTTP.send(request, this::bodyInTime);
      return new Reply(response.statusCode(), response.headers(), response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(verb + " " + request.uri() + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during " + verb + " " + path, e);
    }
  }

  /** The request's own timeout ends with the headers, and a node can be cut off after those. */
  private HttpResponse.BodySubscriber<String> bodyInTime(HttpResponse.ResponseInfo info) {
    var body = HttpResponse.BodyHandlers.ofString().apply(info);
    var _ = body.getBody().toCompletableFuture().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    return body;
  }

  /**
   * Whether the answer came, but the JDK's client threw it away. On a busy machine, its pool can
   * take a quick answer for stray bytes on a connection that it has just handed out again.
   */
  public static boolean wasDroppedByTheJdk(UncheckedIOException failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause ->
            "Unexpected cleanup triggered for non pooled connection".equals(cause.getMessage()));
  }

  private static String job(Reply reply) {
    return reply.orThrow().json().path("job").asString();
  }

  private static String toJson(Object value) {
    return Mappers.JSON.writeValueAsString(value);
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
