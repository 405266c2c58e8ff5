package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import io.varve.cluster.metadata.StoredImages;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Timeline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Backups, the restore command, and the leader's care of object storage. */
class RestoreTest extends OnReplicas {
  private static final Map<String, String> BACKUPS_ON_REQUEST =
      Map.of("meta.backupSeconds", "3600");

  @Test
  void afterEveryDiskIsLostARestoreLosesNothingAndRunningNodesFollow() throws Exception {
    start(3, BACKUPS_ON_REQUEST);
    producer.push(5);
    assertThat(varve("backup").output()).contains("Backed up commit");
    producer.push(5);
    String leader = cluster.awaitLeader();
    cluster.kill(leader);
    producer.push(5);
    cluster.start(leader);
    Processes.await(
        "an archive", MetaCluster.PATIENCE, () -> !cluster.objects().list("meta/log/").isEmpty());
    producer.push(5);
    Timeline before = router.awaitCommit(producer.commit());
    long session = router.awaitSession();
    assertThat(varve("restore").output()).contains("add --force");

    cluster.kill(cluster.names());
    cluster.names().forEach(this::wipe);
    cluster.start(cluster.names());
    awaitProblem("run `bin/varve restore`");
    Ran restore = varve("restore");

    assertThat(restore.exit()).as(restore.output()).isZero();
    assertThat(restore.output())
        .contains("Replayed: commits", "Lost: no commit", "must send again from seq 20");
    Processes.await("a new session", MetaCluster.PATIENCE, () -> router.awaitSession() > session);
    Timeline after = router.meta().latest().join();
    assertThat(Producer.filesOf(after)).isEqualTo(producer.acknowledged());
    assertThat(after.commit()).isGreaterThan(before.commit());
    assertThat(after.nextOrigin()).isGreaterThan(before.nextOrigin());
  }

  @Test
  void aForcedRestoreEndsARunningLeaderAndOutlivesAnOldDisk() throws Exception {
    start(3, BACKUPS_ON_REQUEST);
    producer.push(5);
    cluster.admin().backUp();
    List<String> backedUp = producer.acknowledged();
    producer.push(5);
    String late = cluster.othersThan(cluster.awaitLeader()).getFirst();
    cluster.kill(late);

    assertThat(varve("restore", "--force").output())
        .contains("Lost: commits", "must send again from seq 5");
    cluster.start(late);

    cluster.awaitLeader();
    Timeline after = router.meta().latest().join();
    assertThat(Producer.filesOf(after)).isEqualTo(backedUp);
    cluster.awaitCommit(late, after.commit());
  }

  @Test
  void oldBackupsWitnessMarksAndOrphansGo() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    producer.push(50);
    String committed = producer.acknowledged().getFirst();
    String orphan = ObjectKeys.of(router.awaitSession(), 1_000);
    String uploading = ObjectKeys.of(router.awaitSession(), 1_001);
    String firstMark = cluster.objects().list("meta/witness/").getLast().key();
    List.of(committed, orphan, uploading).forEach(key -> cluster.objects().put(key, new byte[1]));
    for (String old : List.of(committed, orphan)) {
      Path file = cluster.dir().resolve("objects").resolve(old);
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofHours(1))));
    }

    cluster.kill(cluster.names());
    cluster.start(cluster.names()); // A new leader looks for orphans at once.
    cluster.awaitLeader();
    List<Long> backups = List.of(backUp(), backUp(), backUp());

    awaitDeleted(orphan);
    awaitDeleted(firstMark);
    assertThat(cluster.objects().list(ObjectKeys.PREFIX))
        .extracting(info -> info.key())
        .containsExactlyInAnyOrder(committed, uploading);
    StoredImages stored = StoredImages.backups(cluster.objects());
    assertThat(stored.list())
        .extracting(StoredImages.Stored::number)
        .isEqualTo(backups.subList(1, 3));
  }

  @Test
  void anOperatorsCommandSeesTheLatestCommitAndNotTheSnapshotThatNewcomersShare() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    cluster.admin().timeline();
    producer.push(5);

    assertThat(Producer.filesOf(cluster.admin().timeline())).isEqualTo(producer.acknowledged());
  }

  private long backUp() {
    return cluster.admin().backUp();
  }

  private void awaitDeleted(String key) {
    Processes.await(
        key + " to go", MetaCluster.PATIENCE, () -> cluster.objects().list(key).isEmpty());
  }
}
