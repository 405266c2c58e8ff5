package io.varve.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * The proof that a process belongs to the cluster: both ends of every connection between nodes
 * present it in mutual TLS.
 */
public record ClusterKey(SslContext server, SslContext client) {
  /** PKCS #12 demands a password. The file's permissions are what protects it. */
  public static final String STORE_PASSWORD = "varve-cluster";

  private static final String PROTOCOL = "TLSv1.3";

  /** Presents the store's one private key, and trusts every certificate in the store. */
  public static ClusterKey load(Path keyStore) {
    try {
      KeyStore store = KeyStore.getInstance(keyStore.toFile(), STORE_PASSWORD.toCharArray());
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, STORE_PASSWORD.toCharArray());
      var trusts = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trusts.init(store);
      KeyManager key = keys.getKeyManagers()[0];
      TrustManager trust = trusts.getTrustManagers()[0];
      var server = SslContextBuilder.forServer(key).clientAuth(ClientAuth.REQUIRE);
      // All nodes present the same certificate, so it names no host.
      var client =
          SslContextBuilder.forClient().keyManager(key).endpointIdentificationAlgorithm(null);
      return new ClusterKey(
          server.trustManager(trust).protocols(PROTOCOL).build(),
          client.trustManager(trust).protocols(PROTOCOL).build());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.BAD_INPUT,
          "Cannot read the cluster key " + keyStore + ": " + e.getMessage(),
          e);
    }
  }
}
