package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.ports.PortRange;
import io.varve.cli.admin.SecretsCommand;
import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.ClusterSpec;
import io.varve.cli.launch.HealthProbe;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.cluster.node.StreamKeys;
import io.varve.cluster.node.TokenFile;
import io.varve.http.RawClient;
import io.varve.timeline.StreamSpec;
import io.varve.transport.ClusterKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecretsTest {
  @TempDir Path dir;
  private Path folder;
  private TokenFile tokens;

  private record Idle() implements RoleNode {
    @Override
    public boolean ready() {
      return true;
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void create() throws Exception {
    folder = dir.resolve("secrets");
    tokens = SecretsCommand.create(folder);
  }

  @Test
  void secretsArePrivateAndNeverOverwritten() throws Exception {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
        .isEqualTo("rwx------");
    assertThatThrownBy(() -> SecretsCommand.create(folder)).hasMessageContaining("exists already");
  }

  @Test
  void aNodeRefusesToListenBeyondLoopbackWithoutThem() {
    var config =
        new NodeConfig("n", Role.ROUTER, "0.0.0.0", 1, dir, "unused", Map.of(), Map.of(), null);

    assertThatThrownBy(() -> NodeServer.start(config, Secrets.NONE, _ -> new Idle()))
        .hasMessageContaining("without credentials");
  }

  @Test
  void streamsPasswordsOpenOnlyWithTheKeyThatSealedThem() throws Exception {
    var registry = new StreamSpec.Registry("https://registry", "me", "hush-1");
    var consumer = Map.of("bootstrap.servers", "k:1", "sasl.jaas.config", "hush-2");
    var spec =
        new StreamSpec(
            "t", consumer, "avro", 1, StreamSpec.StartAt.LATEST, null, registry, Map.of());
    StreamKeys without = StreamKeys.of(null, dir.resolve("router-1"));
    StreamKeys with = StreamKeys.of(folder, dir.resolve("writer-1"));

    StreamSpec sealed = with.seal(spec);
    assertThat(Mappers.JSON.writeValueAsString(sealed)).contains("k:1").doesNotContain("hush");
    assertThat(with.seal(spec)).isEqualTo(sealed);
    assertThat(List.of(sealed, without.seal(spec), spec)).map(with::open).containsOnly(spec);
    assertThatThrownBy(() -> without.open(sealed)).hasMessageContaining("PUT the stream again");

    Files.delete(folder.resolve(StreamKeys.FILE));
    assertThat(with.open(with.seal(spec))).isEqualTo(spec);

    // Catalogs hold this form, so another needs another prefix.
    Files.writeString(folder.resolve(StreamKeys.FILE), "00ff");
    assertThat(with.seal(spec).consumer())
        .containsEntry(
            "sasl.jaas.config", "sealed-1:uhIWRk2TninPAM9f0X3/rXzXJsRaAp3QhuUme/RPx1V1Sw==");
  }

  @Test
  void aNodeRefusesToTakeTokensUnencryptedBeyondLoopback() {

    var config =
        new NodeConfig("n", Role.ROUTER, "0.0.0.0", 1, dir, "unused", Map.of(), Map.of(), null);
    assertThatThrownBy(() -> NodeServer.start(config, Secrets.load(folder), _ -> new Idle()))
        .hasMessageContaining("unencrypted");
  }

  @Test
  void healthIsOpenAndMetricsNeedAToken() throws Exception {
    ClusterFile cluster = cluster();
    try (var _ = start(cluster);
        var client = new RawClient(cluster.port())) {
      assertThat(client.ask("GET /health", "").status()).isEqualTo(200);
      assertThat(client.ask("GET /metrics", "").status()).isEqualTo(401);
      assertThat(
              client
                  .ask("GET /metrics", "", "Authorization: Bearer " + tokens.read().getFirst())
                  .body())
          .contains("jvm_memory_used_bytes");
    }
  }

  @Test
  void aCertificateTurnsOnHttpsAndHalfAPairIsAnError() throws Exception {
    char[] password = ClusterKey.STORE_PASSWORD.toCharArray();
    KeyStore anyPair = KeyStore.getInstance(folder.resolve(Secrets.CLUSTER_KEY).toFile(), password);
    writePem(
        Secrets.HTTPS_CERTIFICATE, "CERTIFICATE", anyPair.getCertificate("cluster").getEncoded());
    assertThatThrownBy(() -> Secrets.load(folder)).hasMessageContaining(Secrets.HTTPS_KEY);

    writePem(Secrets.HTTPS_KEY, "PRIVATE KEY", anyPair.getKey("cluster", password).getEncoded());
    ClusterFile cluster = cluster();
    try (var _ = start(cluster)) {
      assertThat(cluster.node("router-1").http()).startsWith("https://");
      assertThat(new HealthProbe(cluster).stageOf(cluster.node("router-1")))
          .isEqualTo(HealthProbe.Stage.READY);
    }
  }

  @Test
  void aWeakTokenIsRefusedWithoutBeingShown() throws Exception {
    Files.writeString(folder.resolve(Secrets.TOKENS), "{\"admin\": [\"hush\"]}");

    assertThatThrownBy(() -> Secrets.load(folder))
        .hasMessageContaining("16 characters")
        .hasMessageNotContaining("hush");
  }

  private ClusterFile cluster() {
    var spec =
        new ClusterSpec(Map.of(), PortRange.freePorts(3), null, null, folder, null, Map.of(), null);
    return ClusterFile.empty(dir, spec)
        .extendedTo(spec)
        .withPid("router-1", ProcessHandle.current().pid());
  }

  private static NodeServer start(ClusterFile cluster) {
    NodeFile node = cluster.configOf(cluster.node("router-1"));
    return NodeServer.start(node.toConfig(), node.loadSecrets(), _ -> new Idle());
  }

  private void writePem(String file, String kind, byte[] der) throws Exception {
    Files.writeString(
        folder.resolve(file),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(kind, Base64.getMimeEncoder().encodeToString(der)));
  }
}
