package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams through a real broker's TLS and SASL listeners, set up rightly and wrongly. */
class KafkaSecurityTest extends OnStreams {
  private static final String PASSWORD = "hunter2";
  private static final Duration LOGIN_LIFE = Duration.ofSeconds(2);

  /** The broker's ports, in order. Nothing listens where the last one says that it is. */
  enum Listener {
    PLAINTEXT,
    CONTROLLER,
    SSL,
    SASL_SSL,
    SASL_PLAINTEXT,
    ASTRAY,
    NOWHERE;

    String address() {
      return "127.0.0.1:" + (firstPort + ordinal());
    }
  }

  private static int firstPort;
  private static Path keys;
  private static KafkaBroker kafka;

  @BeforeAll
  static void startKafka(@TempDir Path dir) throws Exception {
    keys = dir.resolve("keys.p12");
    List<String> keytool = new ArrayList<>();
    keytool.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=reader"));
    keytool.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", PASSWORD));
    keytool.addAll(List.of("-keystore", keys.toString()));
    Processes.run(new ProcessBuilder(keytool), dir.resolve("keytool.log"), PATIENCE);
    firstPort = Processes.freePorts(Listener.values().length);

    kafka = KafkaBroker.start(dir.resolve("kafka"), firstPort, brokerSettings());
    try (Admin admin = kafka.admin()) {
      var scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4_096);
      admin
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("reader", scram, PASSWORD)))
          .all()
          .get();
    }
  }

  private static String brokerSettings() {
    List<String> listeners =
        List.of(Listener.values()).subList(0, Listener.ASTRAY.ordinal()).stream()
            .map(each -> each + "://" + each.address())
            .toList();
    return """
    listeners=%1$s,ASTRAY://%2$s
    advertised.listeners=%1$s,ASTRAY://%3$s
    listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SSL:SSL,\
    SASL_SSL:SASL_SSL,SASL_PLAINTEXT:SASL_PLAINTEXT,ASTRAY:PLAINTEXT
    ssl.keystore.location=%4$s
    ssl.keystore.password=%5$s
    ssl.truststore.location=%4$s
    ssl.truststore.password=%5$s
    listener.name.ssl.ssl.client.auth=required
    ssl.principal.mapping.rules=RULE:^CN=(.*)$/$1/
    listener.name.sasl_ssl.sasl.enabled.mechanisms=SCRAM-SHA-512
    listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=\
    org.apache.kafka.common.security.scram.ScramLoginModule required;
    listener.name.sasl_plaintext.sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
    listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config=\
    org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub=broker;
    listener.name.sasl_plaintext.oauthbearer.sasl.server.callback.handler.class=%7$s
    listener.name.sasl_plaintext.plain.sasl.jaas.config=\
    org.apache.kafka.common.security.plain.PlainLoginModule required user_reader="%5$s";
    connections.max.reauth.ms=%6$d
    authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
    super.users=User:ANONYMOUS
    """
        .formatted(
            String.join(",", listeners),
            Listener.ASTRAY.address(),
            Listener.NOWHERE.address(),
            keys,
            PASSWORD,
            LOGIN_LIFE.toMillis(),
            TokenChecker.class.getName());
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @BeforeEach
  void createTopic() {
    kafka.createTopic(name, 1);
  }

  @AfterEach
  void noWriterHasDied() {
    assertThat(cluster.nodes("writer"))
        .extracting(LocalCluster.Node::pid)
        .allMatch(pid -> ProcessHandle.of(pid).isPresent());
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SSL", "SASL_SSL", "SASL_PLAINTEXT"})
  void aLoginThatMayOnlyReadTheTopicReadsOnAsItsSessionsExpire(Listener listener) throws Exception {
    startStream(consumer(listener, listener, PASSWORD));
    awaitError("Not authorized");
    allowReading();
    produce(0, 100);
    awaitExactRows();
    long end = System.nanoTime() + LOGIN_LIFE.multipliedBy(2).toNanos();
    while (System.nanoTime() < end) {
      produce(0, 5_000);
      assertThat(varve.stream(name, "s").path("state").asString()).isEqualTo("running");
    }
    awaitExactRows();
  }

  @Test
  void anOauthLoginNeedsItsUrlInTheWritersSetting() throws Exception {
    HttpServer tokens =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), tokenPort), 0);
    tokens.createContext(
        "/token",
        exchange -> {
          byte[] body =
              ("{\"access_token\": \"" + TokenChecker.token("reader") + "\"}").getBytes(US_ASCII);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    tokens.start();
    try {
      startStream(oauth("/other"));
      awaitError("writer.oauthUrls");
      allowReading();
      startStream(oauth("/token"));
      produce(0, 100);
      awaitExactRows();
    } finally {
      tokens.stop(0);
    }
  }

  private static Map<String, String> oauth(String path) {
    return Map.of(
        "bootstrap.servers",
        Listener.SASL_PLAINTEXT.address(),
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "OAUTHBEARER",
        "sasl.oauthbearer.token.endpoint.url",
        "http://127.0.0.1:" + tokenPort + path,
        "sasl.login.callback.handler.class",
        "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required clientId=reader clientSecret=%s;"
            .formatted(PASSWORD));
  }

  @Test
  void aWrongPasswordIsReportedAndNotShown() {
    startStream(consumer(Listener.SASL_SSL, Listener.SASL_SSL, "hunter3"));
    assertThat(awaitError("invalid credentials").toString()).doesNotContain("hunter");
  }

  @Test
  void anUntrustedBrokerIsReported() {
    startStream(Map.of("bootstrap.servers", Listener.SSL.address(), "security.protocol", "SSL"));
    assertThat(awaitState("stalled").path("error").asString()).containsIgnoringCase("certif");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void aTlsPortIsToldFromAReplyOfHundredsOfMegabytes(Listener protocol) {
    startStream(consumer(Listener.SASL_SSL, protocol, PASSWORD));
    assertThat(awaitState("stalled").path("error").asString()).contains("expects TLS");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void aWebServerIsToldFromAReplyOfAGigabyte(Listener protocol) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> answerAsAWebServer(server));
      Map<String, String> consumer = consumer(protocol, protocol, PASSWORD);
      consumer.put("bootstrap.servers", "127.0.0.1:" + server.getLocalPort());
      startStream(consumer);
      assertThat(awaitState("stalled").path("error").asString()).contains("no Kafka broker");
    }
  }

  @Test
  void anAdvertisedAddressThatLeadsNowhereIsNamed() {
    startStream(Map.of("bootstrap.servers", Listener.ASTRAY.address()));
    assertThat(awaitState("stalled").path("error").asString())
        .contains("partition 0 does not answer at " + Listener.NOWHERE.address());
  }

  private static void answerAsAWebServer(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket client = server.accept()) {
        client.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
        client.getInputStream().readAllBytes();
      } catch (IOException _) {
        // The writer has hung up, or the test has ended.
      }
    }
  }

  private static Map<String, String> consumer(Listener port, Listener protocol, String password) {
    boolean scram = protocol == Listener.SASL_SSL;
    Map<String, String> settings = new HashMap<>();
    settings.put("bootstrap.servers", port.address());
    settings.put("security.protocol", protocol.name());
    for (String store : List.of("ssl.truststore", "ssl.keystore")) {
      settings.put(store + ".location", keys.toString());
      settings.put(store + ".password", PASSWORD);
    }
    settings.put("sasl.mechanism", scram ? "SCRAM-SHA-512" : "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.%sLoginModule required username=reader password=%s;"
            .formatted(scram ? "scram.Scram" : "plain.Plain", password));
    return settings;
  }

  private void allowReading() throws Exception {
    var topic = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
    var read =
        new AccessControlEntry("User:reader", "*", AclOperation.READ, AclPermissionType.ALLOW);
    try (Admin admin = kafka.admin()) {
      admin.createAcls(List.of(new AclBinding(topic, read))).all().get();
    }
  }
}
