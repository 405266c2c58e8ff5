package io.varve.cli;

import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cli.ClusterFile.Member;
import io.varve.cluster.NodeServer;
import io.varve.cluster.Secrets;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Asks the nodes of a local cluster how far they have started. */
final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 2_000;

  enum Stage {
    SILENT,
    ANSWERING,
    READY
  }

  private final @Nullable SSLContext https;

  HealthProbe(ClusterFile cluster) {
    Path secrets = cluster.secrets() == null ? null : Path.of(cluster.secrets());
    https =
        secrets != null && Secrets.servesHttps(secrets)
            ? trusting(secrets.resolve(Secrets.HTTPS_CERTIFICATE))
            : null;
  }

  /** Another program on the node's port counts as silence. */
  Stage stageOf(Member node) {
    try {
      var url = URI.create(node.http() + "/health").toURL();
      var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      if (https != null && connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(https.getSocketFactory());
        // Only the node's own certificate is trusted, and it may name the machine differently.
        secure.setHostnameVerifier((_, session) -> session.isValid());
      }
      boolean ready = connection.getResponseCode() == 200;
      try (InputStream body = ready ? connection.getInputStream() : connection.getErrorStream()) {
        if (body == null
            || Mappers.JSON.readValue(body, NodeServer.Health.class).pid() != node.pid()) {
          return Stage.SILENT;
        }
        return ready ? Stage.READY : Stage.ANSWERING;
      }
    } catch (IOException | JacksonException notYet) {
      return Stage.SILENT;
    }
  }

  private static SSLContext trusting(Path certificate) {
    try (InputStream pem = Files.newInputStream(certificate)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "node", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw VarveException.badInput("Cannot read " + certificate + ": " + e);
    }
  }
}
