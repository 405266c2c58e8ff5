package io.varve.audit;

import static java.util.stream.Collectors.toMap;

import io.varve.bench.rig.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node of cluster.json, and an HTTP client for it. */
final class Node {
  static final JsonMapper JSON = new JsonMapper();

  /** A response, or status 0 and the reason if none came. */
  record Reply(int status, String body, Map<String, List<String>> headers) {
    JsonNode json() {
      return status == 200 ? JSON.readTree(body) : JSON.missingNode();
    }

    String header(String name) {
      return headers.getOrDefault(name, List.of("")).getFirst();
    }

    boolean stale() {
      return header("X-Varve-Stale").equals("true");
    }

    boolean partial() {
      return header("X-Varve-Live").equals("partial");
    }

    boolean lagging() {
      return header("X-Varve-Lagging").equals("true");
    }

    long ageMillis() {
      return header("X-Varve-Age").matches("[0-9]+")
          ? Long.parseLong(header("X-Varve-Age"))
          : History.Answer.UNKNOWN_AGE;
    }

    String outcome() {
      return status + (json().path("duplicate").asBoolean(false) ? " duplicate" : "");
    }

    boolean tryAgain() {
      return ServiceChecks.TRY_AGAIN.contains(String.valueOf(status));
    }
  }

  final String name;
  final String role;
  final URI url;
  final Path data;
  final AtomicInteger deaths = new AtomicInteger();

  /** Whether a load balancer would by now have stopped sending it work. */
  volatile boolean out;

  /** Whether it was taken from the load balancer for a planned stop, and so gets no work at all. */
  volatile boolean withdrawn;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String ownToken;

  /** The token is empty on a cluster without credentials. */
  Node(LocalCluster.Node listed, String token) {
    ownToken = token;
    name = listed.name();
    role = listed.role();
    url = listed.http();
    data = listed.dataDir();
  }

  static List<String> names(List<Node> nodes) {
    return nodes.stream().map(node -> node.name).toList();
  }

  /** Each series by its name and labels. It is empty if the node does not answer. */
  Map<String, Double> metrics() {
    Reply reply = get("/metrics");
    return reply
        .body
        .lines()
        .filter(line -> reply.status == 200 && line.startsWith("varve_"))
        .collect(
            toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line ->
                    Double.valueOf(
                        line.substring(line.lastIndexOf(' ')).replace("Inf", "Infinity")),
                (first, _) -> first));
  }

  /** Makes a table or a stream, before the load starts. */
  void create(String path, Object definition) {
    Reply reply = send("PUT", path, definition);
    if (reply.status != 200) {
      throw new IllegalStateException("cannot create " + path + ": " + reply.body);
    }
  }

  boolean ready() {
    return get("/health").status == 200;
  }

  Reply get(String path) {
    return send(HttpRequest.newBuilder(url.resolve(path)).timeout(Duration.ofSeconds(2)), ownToken);
  }

  /** Sends a string as CSV, and anything else as JSON. */
  Reply send(String method, String path, Object body) {
    return send(method, path, body, ownToken);
  }

  Reply send(String method, String path, Object body, String token) {
    return send(request(method, path, body).timeout(Duration.ofSeconds(30)), token);
  }

  /** Posts with less patience, to see whether the cluster is at work. */
  Reply probe(String path, Object body) {
    return send(request("POST", path, body).timeout(Duration.ofSeconds(15)), ownToken);
  }

  private HttpRequest.Builder request(String method, String path, Object body) {
    return HttpRequest.newBuilder(url.resolve(path))
        .header("Content-Type", body instanceof String ? "text/csv" : "application/json")
        .method(
            method,
            BodyPublishers.ofString(
                body instanceof String csv ? csv : JSON.writeValueAsString(body)));
  }

  private Reply send(HttpRequest.Builder request, String token) {
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      var response = client.send(request.build(), BodyHandlers.ofString());
      return new Reply(response.statusCode(), response.body(), response.headers().map());
    } catch (IOException e) {
      return new Reply(0, e.toString(), Map.of());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
