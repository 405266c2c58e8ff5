package io.varve.bench.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.cli.admin.SecretsCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;
import tools.jackson.databind.JsonNode;

/** Runs each pod of the chart as a process, on a loopback address and in a folder of its own. */
class HelmChartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private record Pod(String name, String address, JsonNode set) {}

  private final int port = Processes.freePorts(3);
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path dir;

  @AfterEach
  void stop() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  @Test
  void theRenderedCommandsAndFilesMakeAClusterThatSurvivesAZone() throws Exception {
    List<JsonNode> rendered = render();
    List<Pod> pods = podsOf(rendered);
    String token = SecretsCommand.create(dir.resolve("secrets")).admin().getFirst();
    Files.createDirectories(dir.resolve("objects"));
    Files.writeString(
        Files.createDirectory(dir.resolve("config")).resolve("node.json"),
        ofKind("ConfigMap", rendered)
            .getFirst()
            .at("/data/node.json")
            .asString()
            .replace("/etc/varve", dir.toString()));
    Files.write(dir.resolve("hosts"), pods.stream().map(HelmChartTest::hostsLine).toList());
    for (Pod pod : pods) {
      start(pod);
    }
    for (Pod pod : pods) {
      String probe =
          pod.set.at("/spec/template/spec/containers/0/readinessProbe/httpGet/path").asString();
      Processes.await(pod.name + " to be ready", PATIENCE, () -> answers(pod, probe));
    }

    VarveClient router =
        client(
                pods.stream()
                    .filter(pod -> pod.name.equals("ads-router-b-0"))
                    .findFirst()
                    .orElseThrow())
            .withToken(token);
    Processes.await("a healthy status", PATIENCE, () -> !router.status().has("problem"));
    assertThat(router.status().path("nodes"))
        .hasSize(pods.size())
        .allSatisfy(node ->
            assertThat(node.path("name").asString())
                .endsWith("-" + node.path("zone").asString() + "-0"));
    var finalizing =
        new ProcessBuilder(
            LocalCluster.launcher().toString(),
            "finalize-upgrade",
            "--config=" + dir.resolve("config/node.json"));
    finalizing
        .environment()
        .put("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + dir.resolve("hosts"));
    Processes.run(finalizing, dir.resolve("finalize.log"), PATIENCE);
    router.putTable(
        "t",
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [{\"name\": \"n\", \"type\": \"long\"}]}");
    router.append("t", "{\"ts\": 1, \"n\": 7}");

    pods.stream()
        .filter(pod -> pod.name.endsWith("-a-0"))
        .forEach(pod -> processes.get(pods.indexOf(pod)).destroyForcibly().onExit().join());
    assertThat(router.sql("SELECT SUM(n) AS n FROM t", Map.of()).body()).contains("{\"n\":7}");
  }

  @Test
  void theServiceOffersThePostgresProtocolOnlyWhereRoutersServeIt() throws IOException {
    assertThat(ofKind("Service", render("--set=https=true")).toString())
        .contains("{\"name\":\"postgres\",\"port\":5432,\"targetPort\":" + (port + 2) + "}");
    assertThat(ofKind("Service", render("--set=https=false")).toString())
        .doesNotContain("postgres");
  }

  @Test
  void anUpgradeRestartsAtMostOneZone() throws IOException {
    assertThat(rolling(render())).isEmpty();
    assertThat(rolling(render("--set=rollZone=b")))
        .hasSize(5)
        .allMatch(name -> name.endsWith("-b"));
    assertThat(rolling(render("--set=zones=null"))).hasSize(5).contains("ads-meta");
    assertThatThrownBy(() -> render("--set=rollZone=d"))
        .hasMessageContaining("rollZone must be one of the zones [a b c]");
  }

  @Test
  void aChangedSettingChangesThePods() throws IOException {
    JsonNode before = ofKind("StatefulSet", render()).getFirst();
    JsonNode after =
        ofKind("StatefulSet", render("--set-string=settings.warmUpMillis=1")).getFirst();

    assertThat(after.at("/spec/template")).isNotEqualTo(before.at("/spec/template"));
  }

  private static List<String> rolling(List<JsonNode> rendered) {
    return ofKind("StatefulSet", rendered).stream()
        .filter(set -> !set.at("/spec/updateStrategy/type").asString().equals("OnDelete"))
        .map(set -> set.at("/metadata/name").asString())
        .toList();
  }

  private VarveClient client(Pod pod) {
    return new VarveClient(URI.create("http://" + pod.address + ":" + port));
  }

  private boolean answers(Pod pod, String path) {
    try {
      return client(pod).send("GET", path, "").ok();
    } catch (UncheckedIOException notListening) {
      return false;
    }
  }

  private List<JsonNode> render(String... options) throws IOException {
    Path out = Files.createTempFile(dir, "rendered", ".yaml");
    var helm =
        new ProcessBuilder(
            Programs.require("helm").toString(),
            "template",
            "ads",
            "../deploy/helm",
            "--namespace=billing",
            "--set=image=varve,secret=keys,https=false,zones={a,b,c},port=" + port,
            "--set=roles.store.count=2,roles.router.count=2,roles.writer.count=1,roles.worker.count=1",
            "--set-string=settings.warmUpMillis=0,objects=" + dir.resolve("objects"));
    helm.command().addAll(List.of(options));
    Processes.run(helm, out, PATIENCE);
    List<JsonNode> documents = new ArrayList<>();
    new Yaml()
        .loadAll(Files.readString(out))
        .forEach(each -> documents.add(Mappers.JSON.valueToTree(each)));
    return documents;
  }

  private static List<JsonNode> ofKind(String kind, List<JsonNode> rendered) {
    return rendered.stream().filter(each -> each.path("kind").asString().equals(kind)).toList();
  }

  private static List<Pod> podsOf(List<JsonNode> rendered) {
    List<Pod> pods = new ArrayList<>();
    for (JsonNode set : ofKind("StatefulSet", rendered)) {
      for (int number = 0; number < set.at("/spec/replicas").asInt(); number++) {
        pods.add(
            new Pod(
                set.at("/metadata/name").asString() + "-" + number,
                "127.0.3." + (pods.size() + 1),
                set));
      }
    }
    return pods;
  }

  private static String hostsLine(Pod pod) {
    return "%s %s.%s.billing.svc.cluster.local"
        .formatted(pod.address, pod.name, pod.set.at("/spec/serviceName").asString());
  }

  private void start(Pod pod) {
    JsonNode container = pod.set.at("/spec/template/spec/containers/0");
    var builder = new ProcessBuilder(LocalCluster.launcher().toString());
    for (JsonNode argument : container.path("args")) {
      String text =
          argument.asString().replace("$(POD_NAME)", pod.name).replace("$(POD_IP)", pod.address);
      for (JsonNode mount : container.path("volumeMounts")) {
        String volume = mount.path("name").asString();
        text =
            text.replace(
                "=" + mount.path("mountPath").asString(),
                "=" + dir.resolve(volume.equals("data") ? pod.name : volume));
      }
      builder.command().add(text);
    }
    Map<String, String> environment = builder.environment();
    container
        .path("env")
        .forEach(
            each -> environment.put(each.path("name").asString(), each.path("value").asString("")));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.merge(
        "VARVE_JAVA_OPTS",
        " -Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file="
            + dir.resolve("hosts"),
        String::concat);
    processes.add(Processes.start(builder, dir.resolve(pod.name + ".log")));
  }
}
