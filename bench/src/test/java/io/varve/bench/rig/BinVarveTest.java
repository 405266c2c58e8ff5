package io.varve.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cli.launch.Profile;
import io.varve.cluster.node.Secrets;
import io.varve.cluster.node.TokenFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start and stop nodes, run as a user runs them. */
@Timeout(600)
final class BinVarveTest {
  private static final String SMALLEST = "--meta=1 --writers=0 --stores=0 --workers=0";

  @TempDir Path dir;
  private final int port = Processes.freePorts(32);
  private final List<Process> started = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();

  @AfterEach
  void stopEverything() throws InterruptedException {
    for (Process process : started) {
      process.destroyForcibly().waitFor();
    }
    varve("down").waitFor();
    http.close();
  }

  @Test
  void aForegroundClusterRestartsDeadNodesUntilItIsBroughtDown() throws Exception {
    Process up = upInForeground();
    long first = cluster().node("meta-1").pid();

    ProcessHandle.of(first).orElseThrow().destroyForcibly();
    await(
        "a restart", () -> cluster().node("meta-1").pid() != first && !Processes.isFree(port + 4));

    assertThat(varve("down").waitFor()).isZero();
    assertThat(up.waitFor()).isZero();
    assertThat(Processes.isFree(port) && Processes.isFree(port + 4)).isTrue();
  }

  @Test
  void itOutlastsATimeWhenItsFileCannotBeWritten() throws Exception {
    Process up = upInForeground();
    long first = cluster().node("meta-1").pid();
    Path inTheWay = Files.createDirectory(dir.resolve("varve-data/.cluster.json"));

    ProcessHandle.of(first).orElseThrow().destroyForcibly();
    await("a failed restart", () -> !up.isAlive() || output().contains("Cannot restart meta-1"));
    assertThat(up.isAlive()).as(this::output).isTrue();
    assertThat(Processes.isFree(port)).as("whether the router has gone").isFalse();

    Files.delete(inTheWay);
    await(
        "a restart", () -> cluster().node("meta-1").pid() != first && !Processes.isFree(port + 4));
  }

  @Test
  void foregroundNodesEndWithTheirLauncherEvenIfItIsKilled() {
    upInForeground().destroyForcibly();

    await("the nodes to end", () -> Processes.isFree(port) && Processes.isFree(port + 4));
  }

  @Test
  void secretsAreNotTakenForAClusterThatRunsWithout() throws Exception {
    upInForeground();
    assertThat(varve("secrets keys").waitFor()).isZero();

    assertThat(varve("up --detach --secrets=keys").waitFor()).isEqualTo(1);
    assertThat(output()).contains("running without these secrets");
    assertThat(dir.resolve("varve-data/cluster.json")).content().doesNotContain("keys");
  }

  @Test
  void noNodeIsLeftRunningBecauseTheClustersFileCannotBeWritten() throws Exception {
    assertThat(varve("up --detach --port=" + port + " " + SMALLEST).waitFor()).isZero();
    ProcessHandle.of(cluster().node("router-1").pid()).orElseThrow().destroyForcibly();
    Files.createDirectory(dir.resolve("varve-data/.cluster.json"));

    assertThat(varve("start router-1").waitFor()).isEqualTo(1);
    int down = varve("down").waitFor();

    String own = dir.toRealPath().resolve("varve-data").toString();
    List<ProcessHandle> left =
        ProcessHandle.allProcesses()
            .filter(each -> each.info().commandLine().orElse("").contains(own))
            .toList();
    left.forEach(ProcessHandle::destroyForcibly);
    assertThat(left).isEmpty();
    assertThat(down).isZero();
  }

  @Test
  void aTakenPortIsNamedAndNothingIsLeftRunning() throws Exception {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(varve("up --detach --port=" + port + " " + SMALLEST).waitFor()).isEqualTo(1);
    }

    assertThat(output()).contains("router-1 exited", "Cannot listen on 127.0.0.1:" + port);
    assertThat(Processes.isFree(port + 4)).isTrue();
  }

  @Test
  void aClusterWithCredentialsTakesInANodeThatIsRunByItself() throws Exception {
    assertThat(varve("secrets keys").waitFor()).isZero();
    assertThat(
            varve("up --detach --secrets=keys --writers=1 --stores=0 --workers=0 --port=" + port)
                .waitFor())
        .as(this::output)
        .isZero();
    Files.writeString(
        dir.resolve("node.json"),
        """
        {"objects": "varve-data/objects", "secrets": "keys",
         "meta": {"meta-1": "127.0.0.1:%d", "meta-2": "127.0.0.1:%d", "meta-3": "127.0.0.1:%d"}}
        """
            .formatted(port + 4, port + 8, port + 12));
    Process store = varve("node --config=node.json --role=store --port=" + (port + 28));
    TokenFile tokens = Secrets.readTokens(dir.resolve("keys"));
    String table = "{'time': {'field': 'ts', 'format': 'millis'}, 'columns': []}";
    String query = "{'query': 'SELECT COUNT(*) AS n FROM t'}";

    assertThat(send("PUT /v1/tables/t", table, tokens.write()).statusCode()).isEqualTo(403);
    assertThat(send("PUT /v1/tables/t", table, tokens.admin()).statusCode()).isEqualTo(200);
    assertThat(send("POST /v1/tables/t/append", "{'ts': 1}", tokens.read()).statusCode())
        .isEqualTo(403);
    assertThat(send("POST /v1/tables/t/append", "{'ts': 1}", tokens.write()).statusCode())
        .isEqualTo(200);
    assertThat(send("POST /v1/sql", query, List.of("wrong")).statusCode()).isEqualTo(401);
    await("the store", () -> send("POST /v1/sql", query, tokens.read()).statusCode() == 200);
    assertThat(send("POST /v1/sql", query, tokens.read()).body()).contains("{\"n\":1}");
    assertThat(store.info().commandLine().orElseThrow()).contains("-XX:+UseZGC");
  }

  @Test
  void aNodeThatWouldTakeTokensUnencryptedBeyondLoopbackDoesNotStart() throws Exception {
    assertThat(varve("secrets keys").waitFor()).isZero();
    Files.writeString(
        dir.resolve("node.json"),
        """
        {"objects": "objects", "secrets": "keys", "host": "0.0.0.0", "meta": {"meta-1": "127.0.0.1:%d"}}
        """
            .formatted(port + 4));

    assertThat(varve("node --config=node.json --role=router --port=" + port).waitFor()).isOne();
    assertThat(output()).contains("Refusing to take tokens unencrypted", "http.plain=true");
  }

  @Test
  @OnAQuietMachine
  void everyRoleCanUseTheClassCacheAndARouterWarmsUpInSilence() throws Exception {
    environment.put("VARVE_JAVA_OPTS", "-Xlog:class+load:file=" + dir.resolve("loaded-%p"));
    String up = "up --detach --meta=1 --writers=1 --stores=1 --set=warmUpMillis=30000 --port=";
    assertThat(varve(up + port).waitFor()).as(this::output).isZero();

    for (LocalCluster.Node node : cluster().nodes()) {
      assertThat(dir.resolve("loaded-" + node.pid()))
          .content()
          .contains("io.varve.cli.node.NodeMain source: shared objects file");
    }
    assertThat(dir.resolve("loaded-" + cluster().nodes("writer").getFirst().pid()))
        .content()
        .contains(".PutObjectRequest source: shared objects file")
        .contains(".SSLEngineImpl source: shared objects file");
    assertThat(dir.resolve("varve-data/logs/router-1.log"))
        .content()
        .contains("Warmed up")
        .doesNotContain("Leading");
  }

  private Process upInForeground() {
    Process up = varve("up --port=" + port + " " + SMALLEST);
    await("the cluster", () -> !up.isAlive() || output().contains("Ctrl-C"));
    assertThat(output()).contains("Varve is up at http://127.0.0.1:" + port);
    return up;
  }

  private Process varve(String arguments) {
    var command = new ProcessBuilder(LocalCluster.launcher().toString()).directory(dir.toFile());
    command.command().addAll(List.of(arguments.split(" ")));
    command.environment().remove(Profile.VARIABLE);
    command.environment().putAll(environment);
    started.add(Processes.start(command, dir.resolve("output")));
    return started.getLast();
  }

  private HttpResponse<String> send(String request, String json, List<String> tokens) {
    String[] verbAndPath = request.split(" ", 2);
    try {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + verbAndPath[1]))
              .method(verbAndPath[0], HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
              .header("Content-Type", "application/json")
              .header("Authorization", "Bearer " + tokens.getFirst())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private LocalCluster cluster() {
    return LocalCluster.at(dir.resolve("varve-data"));
  }

  private String output() {
    return Processes.tail(dir.resolve("output"));
  }

  private static void await(String what, BooleanSupplier condition) {
    Processes.await(what, Duration.ofMinutes(5), condition);
  }
}
