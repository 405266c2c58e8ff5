package io.varve.cli.launch;

import io.varve.base.Mappers;
import io.varve.cli.launch.ClusterFile.Member;
import io.varve.client.Trust;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Secrets;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Asks the nodes of a local cluster how far they have started. */
public final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 2_000;

  public enum Stage {
    SILENT,
    STARTING,
    ANSWERING,
    READY
  }

  private record Reply(int status, boolean stale, byte[] body) {}

  private final @Nullable SSLContext https;
  private final @Nullable String token;

  public HealthProbe(ClusterFile cluster) {
    Path secrets = cluster.secrets() == null ? null : Path.of(cluster.secrets());
    token = secrets == null ? null : Secrets.readTokens(secrets).weakest();
    https =
        secrets != null && Secrets.servesHttps(secrets)
            ? Trust.only(secrets.resolve(Secrets.HTTPS_CERTIFICATE))
            : null;
  }

  /** Another program on the node's port counts as silence. */
  public Stage stageOf(Member node) {
    try {
      Reply health = get(node, "/health", null);
      var said = Mappers.JSON.readValue(health.body(), NodeServer.Health.class);
      if (said.pid() != node.pid()) {
        return Stage.SILENT;
      }
      if (said.status().equals(NodeServer.STARTING)) {
        return Stage.STARTING;
      }
      return health.status() == 200 ? Stage.READY : Stage.ANSWERING;
    } catch (IOException | JacksonException notYet) {
      return Stage.SILENT;
    }
  }

  boolean answers(Member node) {
    return stageOf(node) != Stage.SILENT;
  }

  /** Whether its role runs. It may still be waiting for other nodes. */
  boolean hasStarted(Member node) {
    Stage stage = stageOf(node);
    return stage == Stage.ANSWERING || stage == Stage.READY;
  }

  /** A router is healthy even without quorum, but only with one can it take every request. */
  boolean hasCaughtUp(Member router) {
    try {
      Reply tables = get(router, "/v1/tables", token);
      return tables.status() == 200 && !tables.stale();
    } catch (IOException notYet) {
      return false;
    }
  }

  /** What the router's status says is wrong, if it answers. */
  Optional<String> problem(Member router) {
    try {
      return Mappers.JSON
          .readTree(get(router, "/v1/status", token).body())
          .path("problem")
          .stringValueOpt();
    } catch (IOException | JacksonException notYet) {
      return Optional.empty();
    }
  }

  private Reply get(Member node, String path, @Nullable String bearer) throws IOException {
    var url = URI.create(node.http() + path).toURL();
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    if (bearer != null) {
      connection.setRequestProperty("Authorization", "Bearer " + bearer);
    }
    if (https != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(https.getSocketFactory());
      // Only the node's own certificate is trusted, and it may name the machine differently.
      secure.setHostnameVerifier((_, session) -> session.isValid());
    }
    int status = connection.getResponseCode();
    boolean stale = connection.getHeaderField("X-Varve-Stale") != null;
    try (InputStream body =
        status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Reply(status, stale, body == null ? new byte[0] : body.readAllBytes());
    }
  }
}
