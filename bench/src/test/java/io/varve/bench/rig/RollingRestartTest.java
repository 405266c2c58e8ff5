package io.varve.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.check.Answer;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Load;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Workloads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Planned changes to a cluster under load, which no query may notice. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
@OnAQuietMachine
class RollingRestartTest {
  private static final int PARTITIONS = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration BETWEEN_STEPS = Duration.ofSeconds(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void nodesJoinRestartAndLeaveWithoutAFailedOrWrongAnswer() throws Exception {
    long hour = Grain.HOUR.floor(Instant.now().toEpochMilli());
    Events events =
        new Events(
            Workloads.CLICKS.create("long"),
            new Layout(hour, 24, 2_000, 0, 2_000, PARTITIONS, 20),
            1);
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster = startWithRoomToGrow()) {
      var routers = cluster.nodes("router").stream().map(LocalCluster.Node::http).toList();
      var target = new VarveTarget(events, routers, routers);
      target.loadHistory();
      var plan =
          new Load.Plan(
              target, kafka.address(), PARTITIONS, Duration.ofSeconds(4), true, 1, () -> 0);
      try (Load load = Load.start(events, plan)) {
        load.queries().setRate(100);
        change(cluster, load);
        load.finish();

        List<Receipt> receipts = load.ledger().answers().stream().map(Answer::receipt).toList();
        assertThat(receipts).hasSizeGreaterThan(1_000);
        assertThat(receipts).filteredOn(Receipt::failed).isEmpty();
        assertThat(load.ledger().findings().examples()).isEmpty();
        assertThat(load.turns())
            .allMatch(turn -> turn.result() == null || turn.result().error() == null);
      }
    }
    try (var logs = Files.list(dir.resolve("cluster/logs"))) {
      for (Path log : logs.toList()) {
        assertThat(log)
            .content()
            .doesNotContain("without having handed over", "RejectedExecutionException");
      }
    }
  }

  private LocalCluster startWithRoomToGrow() {
    int port = Processes.freePorts(new LocalCluster.Shape(3, 2, 4, 2, 2).ports());
    return LocalCluster.upAsUsersWould(
        dir.resolve("cluster"), port, new LocalCluster.Shape(3, 1, 2, 2, 1, Map.of()));
  }

  private static void change(LocalCluster cluster, Load load) {
    cluster.varve("up", "--detach", "--writers=2", "--stores=4", "--workers=2");
    for (LocalCluster.Node node : cluster.nodes()) {
      load.runFor(BETWEEN_STEPS);
      cluster.stop(node.name());
      cluster.start(node.name());
      var health = new VarveClient(node.http());
      Processes.await(node.name(), PATIENCE, () -> health.send("GET", "/health", "").ok());
    }
    for (String name : List.of("store-1", "store-2", "writer-1", "worker-1", "router-2")) {
      cluster.stop(name);
      load.runFor(BETWEEN_STEPS);
    }
  }
}
