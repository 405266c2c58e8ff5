package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.cli.launch.ClusterFile.Member;
import io.varve.cluster.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterFolderTest {
  private static final ClusterSpec DEFAULTS =
      new ClusterSpec(Map.of(), null, null, null, null, null, Map.of(), null);

  @TempDir Path dir;

  @Test
  void theDefaultClusterStartsWithItsRouterOnLoopback() {
    ClusterFile cluster = new ClusterFolder(dir).prepare(DEFAULTS);

    assertThat(cluster.nodes())
        .extracting(Member::name)
        .containsExactly(
            "router-1",
            "meta-1",
            "meta-2",
            "meta-3",
            "store-1",
            "store-2",
            "worker-1",
            "writer-1",
            "writer-2");
    assertThat(cluster.node("router-1").http()).isEqualTo("http://127.0.0.1:8400");
    assertThat(cluster.node("writer-2").port()).isEqualTo(8432);
  }

  @Test
  void resumingAddsNodesButMovesAndDropsNone() {
    var folder = new ClusterFolder(dir);
    ClusterFile first = folder.prepare(ClusterSpec.of(9000, Map.of(Role.META, 1, Role.STORE, 3)));
    ClusterSpec other = ClusterSpec.of(9500, Map.of(Role.META, 3, Role.STORE, 1, Role.WRITER, 3));

    assertThat(folder.prepare(DEFAULTS)).isEqualTo(first);
    ClusterFile grown = folder.prepare(other);

    assertThat(grown.nodes())
        .startsWith(first.nodes().toArray(Member[]::new))
        .hasSize(first.nodes().size() + 1);
    assertThat(grown.differencesFrom(other))
        .containsExactlyInAnyOrder("port 9000", "1 meta nodes", "3 store nodes");
  }

  @Test
  void aProfileStaysUntilAnotherIsAskedFor() {
    var folder = new ClusterFolder(dir);
    folder.prepare(DEFAULTS);
    folder.prepare(
        new ClusterSpec(Map.of(), null, null, null, null, Profile.CROWD, Map.of(), null));

    assertThat(folder.prepare(DEFAULTS).profile()).isEqualTo("crowd");
  }

  @Test
  void aMovedFolderUsesItsOwnFiles() throws IOException {
    new ClusterFolder(dir.resolve("old")).prepare(DEFAULTS);
    Path moved = Files.move(dir.resolve("old"), dir.resolve("new")).toRealPath();

    ClusterFile cluster = new ClusterFolder(moved).read();

    assertThat(cluster.objects()).isEqualTo(moved + "/objects");
    assertThat(cluster.node("meta-1").dataDir()).isEqualTo(moved + "/meta-1");
  }

  @Test
  void aPidThatNowNamesAnotherProcessIsNotTheNode() {
    var folder = new ClusterFolder(dir);
    folder.prepare(DEFAULTS);
    folder.update(cluster -> cluster.withPid("store-1", ProcessHandle.current().pid()));

    assertThat(Launcher.detached(dir).process("store-1")).isEmpty();
  }

  @Test
  void refusesWhatCannotRun() {
    var folder = new ClusterFolder(dir.resolve("cluster"));

    assertThatThrownBy(() -> folder.update(ClusterFile::asStopped))
        .hasMessageContaining("no cluster");
    assertThat(dir.resolve("cluster")).doesNotExist();
    assertThatThrownBy(() -> folder.prepare(ClusterSpec.of(8400, Map.of(Role.META, 0))))
        .hasMessageContaining("at least 1");
    assertThatThrownBy(() -> folder.prepare(ClusterSpec.of(65_530, Map.of())))
        .hasMessageContaining("--port");
  }

  @Test
  void onlyWhatChangesIsSaidToNeedARestart() {
    var folder = new ClusterFolder(dir);
    var asked =
        new ClusterSpec(Map.of(), null, null, null, null, null, Map.of("store.lanes", "2"), 3);

    assertThat(folder.prepare(DEFAULTS).changedAtNextStartBy(asked))
        .containsExactly("store.lanes", "zones");
    assertThat(folder.prepare(asked).changedAtNextStartBy(asked)).isEmpty();
    assertThat(folder.read().changedAtNextStartBy(DEFAULTS)).isEmpty();
  }
}
