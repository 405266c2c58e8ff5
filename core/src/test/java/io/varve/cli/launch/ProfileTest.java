package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.cli.node.NodeFile;
import io.varve.cluster.node.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class ProfileTest {
  private static final Machine SMALL = new Machine(2, 24 << 10);
  private static final Machine BIG = new Machine(32, 128 << 10);
  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";
  private static final Map<String, String> OWN = Map.of("meta.writerLeaseMillis", "900");

  @ParameterizedTest
  @CsvSource({
    "32, 2, 2, 1, STANDARD",
    "32, 16, 8, 2, STANDARD",
    "32, 48, 8, 2, PACKED",
    "32, 240, 8, 2, CROWD",
    "32, 8, 45, 2, CROWD",
    "4, 2, 4, 1, SMALL",
    "2, 2, 2, 1, SMALL",
    "2, 2, 2, 2, TINY",
    "2, 2, 3, 1, TINY"
  })
  void theDefaultSuitsTheMachine(int cores, int writers, int stores, int routers, Profile suited) {
    var machine = new Machine(cores, 24 << 10);

    assertThat(Profile.of(cluster(writers, stores, routers), machine, Map.of())).isEqualTo(suited);
  }

  @Test
  void aClustersOwnProfileComesBeforeTheEnvironments() {
    var environment = Map.of(Profile.VARIABLE, "test");
    ClusterFile cluster = cluster(2, 2, 1);

    assertThat(Profile.of(cluster, BIG, environment)).isEqualTo(Profile.TEST);
    assertThat(Profile.of(cluster.withProfile(Profile.SMALL), BIG, environment))
        .isEqualTo(Profile.SMALL);
    assertThatThrownBy(() -> Profile.of(cluster, BIG, Map.of(Profile.VARIABLE, "fast")))
        .hasMessageContainingAll("'fast'", "standard, packed");
  }

  @ParameterizedTest
  @EnumSource
  void aStandardNodeDiffersFromOneRunAloneOnlyInItsSize(Role role) {
    ClusterFile cluster = cluster(48, 8, 2);
    ClusterFile.Member node = cluster.nodes(role).getFirst();

    assertThat(Profile.STANDARD.configOf(cluster, node, 32, false))
        .isEqualTo(cluster.configOf(node));
    assertThat(withoutSizes(options(Profile.STANDARD, role, cluster.nodes(role).size(), BIG)))
        .isEqualTo(withoutSizes(JvmFlags.alone(role, BIG).options("n", Map.of())));
  }

  @Test
  void packedWritersRunLightAndTheLeasesStay() {
    assertThat(options(Profile.PACKED, Role.WRITER, 48, BIG)).contains(QUICK_COMPILER);
    assertThat(options(Profile.PACKED, Role.STORE, 2, BIG))
        .isEqualTo(options(Profile.STANDARD, Role.STORE, 2, BIG));
    assertThat(settings(Profile.PACKED, cluster(48, 2, 1), 32))
        .containsOnlyKeys("warmUpMillis", "meta.writerLeaseMillis")
        .containsAllEntriesOf(OWN);
  }

  @Test
  void inACrowdOnlyRolesWithMoreNodesThanCoresRunLight() {
    assertThat(options(Profile.CROWD, Role.WRITER, 240, BIG))
        .contains("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-Xms64m", QUICK_COMPILER);
    assertThat(options(Profile.CROWD, Role.STORE, 45, BIG))
        .contains("-XX:+UseSerialGC", QUICK_COMPILER);
    assertThat(options(Profile.CROWD, Role.STORE, 32, BIG))
        .contains("-XX:+UseZGC")
        .doesNotContain(QUICK_COMPILER);
  }

  @Test
  void aCrowdGetsFewerChunksUpToABoundAndTimeToWarmUp() {
    assertThat(settings(Profile.CROWD, cluster(280, 8, 2), 32))
        .containsEntry("writer.chunkMillis", "583")
        .containsEntry("meta.leaseMillis", "10000")
        .containsEntry("warmUpMillis", "90000")
        .containsAllEntriesOf(OWN);
    assertThat(settings(Profile.CROWD, cluster(240, 45, 6), 4))
        .containsEntry("writer.chunkMillis", "1500")
        .containsEntry("writer.commitMillis", "4000");
  }

  @Test
  void onFewCoresAtMostStoresGetTheOptimizingCompiler() {
    assertThat(options(Profile.SMALL, Role.META, 3, SMALL)).contains(QUICK_COMPILER);
    assertThat(options(Profile.SMALL, Role.ROUTER, 1, SMALL))
        .contains("-XX:+AOTReplayTraining", "-XX:+UseSerialGC");
    assertThat(options(Profile.SMALL, Role.STORE, 2, SMALL)).doesNotContain(QUICK_COMPILER);
    assertThat(options(Profile.TINY, Role.STORE, 2, SMALL)).contains(QUICK_COMPILER);
  }

  @Test
  void onFewCoresReplicasAreMorePatientUnlessToldOtherwise() {
    assertThat(settings(Profile.SMALL, cluster(2, 2, 1), 2))
        .containsEntry("meta.electionMillis", "1000")
        .containsEntry("warmUpMillis", "0")
        .containsEntry("writer.chunkMillis", "320")
        .containsAllEntriesOf(OWN);
  }

  /** Fault tests rely on the usual leases and elections. */
  @Test
  void theTestsProfileIsTheSameOnAnyMachineAndChangesNoTiming() {
    assertThat(options(Profile.TEST, Role.STORE, 1, BIG))
        .isEqualTo(options(Profile.TEST, Role.STORE, 3, SMALL));
    assertThat(settings(Profile.TEST, cluster(2, 2, 1), 32))
        .containsOnlyKeys("warmUpMillis", "meta.writerLeaseMillis")
        .containsAllEntriesOf(OWN);
  }

  /** On a full machine, one that gave way would be late with live rows, and lose its session. */
  @Test
  void aWriterRunsAtTheSamePriorityAsOtherNodes() {
    Map<String, String> meta = Map.of("m", "127.0.0.1:1");
    var writer = new NodeFile("w", Role.WRITER, null, 5, "w", "objects", meta, null, OWN, null);

    assertThat(NodeProcess.command(writer, Profile.CROWD.flags(Role.WRITER, 240, BIG), false))
        .startsWith(NodeProcess.jdkTool("java"));
  }

  private static ClusterFile cluster(int writers, int stores, int routers) {
    var counts = Map.of(Role.WRITER, writers, Role.STORE, stores, Role.ROUTER, routers);
    var spec = new ClusterSpec(counts, null, null, null, null, null, OWN, null);
    return ClusterFile.empty(Path.of("/cluster"), spec).extendedTo(spec);
  }

  private static Map<String, String> settings(Profile profile, ClusterFile cluster, int cores) {
    return profile.configOf(cluster, cluster.node("meta-1"), cores, false).settings();
  }

  private static List<String> options(Profile profile, Role role, int count, Machine machine) {
    return profile.flags(role, count, machine).options("n", Map.of());
  }

  private static List<String> withoutSizes(List<String> options) {
    return options.stream().map(option -> option.replaceAll("\\d+m?$", "")).toList();
  }
}
