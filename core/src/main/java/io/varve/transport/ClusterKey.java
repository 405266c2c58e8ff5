package io.varve.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  /** A public password gains nothing from being hashed 10,000 times at each start of a node. */
  private static final List<String> QUICK_TO_OPEN =
      Stream.of("keyPbe", "certPbe", "mac")
          .map(part -> "-J-Dkeystore.pkcs12." + part + "IterationCount=1")
          .toList();

  /** Writes a new key. The JDK has no public API that makes a certificate, only a tool. */
  public static void create(Path keyStore) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(QUICK_TO_OPEN);
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-alias", "cluster", "-dname", "CN=Varve cluster"));
    command.addAll(List.of("-startdate", "-1d", "-validity", "36500", "-storetype", "PKCS12"));
    command.addAll(List.of("-storepass", STORE_PASSWORD, "-keystore", keyStore.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    if (keytool.waitFor() != 0) {
      throw new VarveException(ErrorCode.INTERNAL, "keytool failed: " + output);
    }
  }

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
