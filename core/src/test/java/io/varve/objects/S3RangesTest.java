package io.varve.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.base.VirtualLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.services.s3.S3Client;

final class S3RangesTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final byte[] RANGE = "abcd".getBytes(UTF_8);
  private static final Duration PATIENT = Duration.ofMinutes(1);

  private final VirtualLoop clock = new VirtualLoop();
  private final List<String> tokens = new CopyOnWriteArrayList<>();
  private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  private volatile String token = "first";
  private volatile int status = 206;
  private volatile boolean silent;
  private final AwsCredentialsProvider credentials =
      () -> AwsSessionCredentials.create("key", "secret", token);
  private final S3Ranges ranges = new S3Ranges(credentials, clock);
  private final HttpServer server = serve(HttpServer.create());
  private final S3Client sdk =
      S3Calls.client(
          S3Location.parse(
              "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()),
          credentials,
          ranges);

  S3RangesTest() throws IOException {}

  @AfterEach
  void stop() {
    sdk.close();
    server.stop(0);
  }

  @Test
  void itFollowsTheSdkAndKeepsItsConnections() {
    assertThat(tryRead(PATIENT)).isCompletedExceptionally();
    readWithSdk();

    for (int read = 0; read < 100; read++) {
      assertThat(tryRead(PATIENT).join()).isEqualTo(RANGE);
    }

    assertThat(clientPorts).hasSizeLessThan(50);
  }

  @Test
  void oneReadIsLeftToTheSdkToRenewTheKeys() {
    readWithSdk();
    token = "second";
    clock.run(S3Ranges.RENEW_EVERY.toMillis());

    assertThat(tryRead(PATIENT)).isCompletedExceptionally();
    tryRead(PATIENT).join();
    readWithSdk();
    tryRead(PATIENT).join();

    assertThat(tokens).containsExactly("first", "first", "second", "second");
  }

  @Test
  void itSendsNothingForAWhileOnceItIsThrottled() {
    readWithSdk();
    status = 503;
    assertThatThrownBy(tryRead(PATIENT)::join).hasMessageContaining("503");
    status = 206;

    assertThat(tryRead(PATIENT)).isCompletedExceptionally();
    assertThat(tokens).hasSize(2);
    clock.run(S3Ranges.REST.toMillis());
    assertThat(tryRead(PATIENT).join()).isEqualTo(RANGE);
  }

  @Test
  void aWholeObjectOrAnotherLengthIsNotTheRange() {
    readWithSdk();
    assertThatThrownBy(ranges.tryRead("a", 0, 3, PATIENT)::join).hasMessageContaining("not the");

    clock.run(S3Ranges.REST.toMillis());
    status = 200;
    assertThatThrownBy(tryRead(PATIENT)::join).hasMessageContaining("not the range");
  }

  @Test
  void aReadThatGetsNoAnswerEndsAtItsLimit() {
    readWithSdk();
    silent = true;

    assertThatThrownBy(tryRead(Duration.ofMillis(50))::join)
        .hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void tlsNeedsATrustedCertificateForTheHostsName(@TempDir Path dir) throws Exception {
    SSLContext trusting = selfSigned(dir.resolve("keys.p12"));
    HttpsServer secure = HttpsServer.create();
    secure.setHttpsConfigurator(new HttpsConfigurator(trusting));
    int port = serve(secure).getAddress().getPort();
    try {
      assertThat(readOverTls("s3.test", port, trusting).join()).isEqualTo(RANGE);
      assertThatThrownBy(readOverTls("other.test", port, trusting)::join)
          .hasStackTraceContaining("No subject alternative DNS name");
      assertThatThrownBy(readOverTls("s3.test", port, SSLContext.getDefault())::join)
          .hasStackTraceContaining(SSLHandshakeException.class.getName());
      assertThat(tokens).hasSize(1);
    } finally {
      secure.stop(0);
    }
  }

  private static CompletableFuture<byte[]> readOverTls(String host, int port, SSLContext tls) {
    var connections = new RangeConnections(host, port, tls);
    connections.connectTo(List.of(LOOPBACK));
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    return connections.send(request, RANGE.length, PATIENT, () -> {});
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=s3.test",
            "-ext",
            "san=dns:s3.test",
            "-storepass",
            "secret",
            "-keystore",
            file.toString())
        .start()
        .waitFor();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private CompletableFuture<byte[]> tryRead(Duration limit) {
    return ranges.tryRead("a", 0, RANGE.length, limit);
  }

  private void readWithSdk() {
    sdk.getObjectAsBytes(request -> request.bucket("bucket").key("id").range("bytes=0-3"));
  }

  private HttpServer serve(HttpServer unbound) throws IOException {
    unbound.bind(new InetSocketAddress(LOOPBACK, 0), 0);
    unbound.createContext("/", this::answer);
    unbound.start();
    return unbound;
  }

  private void answer(HttpExchange exchange) throws IOException {
    tokens.add(String.valueOf(exchange.getRequestHeaders().getFirst("x-amz-security-token")));
    clientPorts.add(exchange.getRemoteAddress().getPort());
    if (!silent) {
      try (exchange) {
        exchange.sendResponseHeaders(status, RANGE.length);
        exchange.getResponseBody().write(RANGE);
      }
    }
  }
}
