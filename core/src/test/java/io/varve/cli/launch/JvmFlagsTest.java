package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.node.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class JvmFlagsTest {
  private static final Machine SMALL = new Machine(2, 24 << 10);
  private static final Machine BIG = new Machine(32, 128 << 10);

  @Test
  void heapsLeaveRoomOnTheMachinesThatTheyAreFor() {
    assertThat(heaps(SMALL, 2, 2)).isLessThan(SMALL.mebibytes() * 3 / 4);
    assertThat(heaps(BIG, 48, 4)).isLessThan(BIG.mebibytes() * 85 / 100);
  }

  @Test
  void manyWritersAreSmallAndQuiet() {
    assertThat(JvmFlags.sharing(Role.WRITER, 240, BIG).options("w", Map.of()))
        .contains("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-Xms64m");
  }

  @Test
  void soAreMoreStoresThanCores() {
    assertThat(JvmFlags.sharing(Role.STORE, 45, BIG).options("s", Map.of()))
        .contains("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    assertThat(JvmFlags.sharing(Role.STORE, 32, BIG).options("s", Map.of()))
        .contains("-XX:+UseZGC");
  }

  @Test
  void onlyLinuxGetsItsOwnFlags() {
    for (JvmFlags flags :
        List.of(JvmFlags.alone(Role.WORKER, BIG), JvmFlags.sharing(Role.WRITER, 240, BIG))) {
      assertThat(flags.options("n", Map.of(), "Linux")).contains("-XX:+UseTransparentHugePages");
      assertThat(flags.options("n", Map.of(), "Mac OS X"))
          .noneMatch(option -> option.contains("HugePages"));
    }
  }

  @Test
  void theUsersOptionsReplaceOurs() {
    var environment =
        Map.of(
            "VARVE_JAVA_OPTS",
            " -Xlog:gc:%n.log ",
            "VARVE_JAVA_OPTS_STORE",
            "-XX:+UseG1GC -Xmx64m",
            "VARVE_JAVA_OPTS_META",
            "-ea");

    assertThat(JvmFlags.sharing(Role.STORE, 2, BIG).options("store-2", environment))
        .endsWith("-Xlog:gc:store-2.log", "-XX:+UseG1GC", "-Xmx64m")
        .doesNotContain("-XX:+UseZGC", "-ea")
        .noneMatch(option -> option.startsWith("-Xms"));
  }

  @Test
  void onFewCoresOnlyOneOrTwoStoresGetTheOptimizingCompiler() {
    String light = "-XX:TieredStopAtLevel=1";

    assertThat(JvmFlags.sharing(Role.META, 3, SMALL).options("m", Map.of())).contains(light);
    assertThat(JvmFlags.sharing(Role.STORE, 2, SMALL).options("s", Map.of())).doesNotContain(light);
    assertThat(JvmFlags.sharing(Role.STORE, 3, SMALL).options("s", Map.of())).contains(light);
    JvmFlags store = JvmFlags.sharing(Role.STORE, 2, SMALL);
    assertThat(store.besideRouters(1, SMALL)).isEqualTo(store);
    assertThat(store.besideRouters(2, SMALL).options("s", Map.of())).contains(light);
    assertThat(JvmFlags.sharing(Role.META, 3, BIG).options("m", Map.of())).doesNotContain(light);
  }

  @Test
  void nodesWithOnlyTheQuickCompilerCompileTheQueryPathAsTheyStart() {
    assertThat(JvmFlags.sharing(Role.ROUTER, 1, SMALL).options("r", Map.of()))
        .contains("-XX:+AOTReplayTraining", "-XX:+UseSerialGC");
    assertThat(JvmFlags.sharing(Role.ROUTER, 1, BIG).options("r", Map.of()))
        .doesNotContain("-XX:+AOTReplayTraining");
  }

  private static long heaps(Machine machine, int writers, int stores) {
    return Map.of(
            Role.META, 3, Role.WRITER, writers, Role.STORE, stores, Role.ROUTER, 1, Role.WORKER, 1)
        .entrySet()
        .stream()
        .mapToLong(role ->
            role.getValue()
                * JvmFlags.sharing(role.getKey(), role.getValue(), machine).heapMebibytes())
        .sum();
  }
}
