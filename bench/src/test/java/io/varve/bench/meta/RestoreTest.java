package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import io.varve.base.NoteFile;
import io.varve.bench.rig.Processes;
import io.varve.cluster.FileCheck;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.Secrets;
import io.varve.meta.MetaNode;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Backups, the restore command, and the leader's care of object storage. */
class RestoreTest extends OnReplicas {
  private static final Map<String, String> BACKUPS_ON_REQUEST =
      Map.of("meta.backupSeconds", "3600");

  @Test
  void afterEveryDiskIsLostARestoreLosesNothingAndRunningNodesFollow() throws Exception {
    start(3, BACKUPS_ON_REQUEST);
    pushFiles(5);
    assertThat(varve("backup").output()).contains("Backed up commit");
    pushFiles(5);
    String leader = cluster.awaitLeader();
    cluster.kill(leader);
    pushFiles(5);
    cluster.start(leader);
    Processes.await(
        "an archive", MetaCluster.PATIENCE, () -> !cluster.objects().list("meta/log/").isEmpty());
    pushFiles(5);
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
    pushFiles(5);
    cluster.admin().backUp();
    List<String> backedUp = producer.acknowledged();
    pushFiles(5);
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

  @Test
  void aSecondProcessOnAReplicasFolderTouchesNothing() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    int port = Processes.freePorts(2);
    var twin =
        new NodeConfig(
            "meta-1",
            Role.META,
            "127.0.0.1",
            port,
            cluster.diskOf("meta-1"),
            dir.resolve("objects").toString(),
            Map.of("meta-1", "127.0.0.1:" + port),
            Map.of(),
            null);

    assertThatThrownBy(() -> NodeServer.start(twin, Secrets.NONE, MetaNode::start).close())
        .hasMessageContaining("Another replica is running");
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aSecondRestoreAtOnceLosesNothingEither() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    for (int round = 0; round < 2; round++) {
      pushFiles(3);
      long session = router.awaitSession();
      cluster.kill(cluster.names());
      cluster.names().forEach(this::wipe);

      assertThat(varve("restore").output()).contains("Lost: no commit", "Restored");
      cluster.start(cluster.names());
      Processes.await("a new session", MetaCluster.PATIENCE, () -> router.awaitSession() > session);
    }
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aLastMarkThatIsWhollyLostStopsTheClusterOnlyUntilEveryReplicaRuns() throws Exception {
    start(3, BACKUPS_ON_REQUEST);
    pushFiles(5);
    cluster.kill(cluster.names());
    cluster.objects().put(cluster.objects().list("meta/witness/").getLast().key(), new byte[0]);

    cluster.start(cluster.names().subList(0, 2));
    awaitProblem("it takes every replica");
    cluster.start(cluster.names().getLast());

    pushFiles(1);
    assertThat(varve("restore", "--dry-run").output()).contains("Lost: no commit", "from seq 6");
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aReplicaTakesNothingOnACopyThatItsStorageHasLeftBehind() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    String only = cluster.awaitLeader();
    Path copy = copyOf("objects"); // In the middle of a term.
    producer.push(5);
    Path heardOf = cluster.diskOf(only).resolve("log-0/witnessed");
    for (int writes = 0; writes < 2; writes++) {
      Files.deleteIfExists(heardOf);
      Processes.await("its note", MetaCluster.PATIENCE, () -> Files.exists(heardOf));
    }
    cluster.kill(only);
    Path own = copyOf("objects");

    rollBack("objects", copy);
    awaitRefusalOfACopy(only);
    cluster.kill(only);

    rollBack("objects", own);
    cluster.start(only);
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void noReplicaGoesOnWhereTheLastFileIsMissingThoughNoneHasNotedItsMark() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    String only = cluster.awaitLeader();
    Path copy = copyOf("objects");
    pushFiles(1);
    cluster.kill(only);
    Files.deleteIfExists(cluster.diskOf(only).resolve("log-0/witnessed"));

    rollBack("objects", copy);

    awaitRefusalOfACopy(only);
  }

  private void awaitRefusalOfACopy(String replica) {
    var _ = catchThrowable(() -> cluster.start(replica)); // It may exit before it has answered.
    Path log = dir.resolve("logs/" + replica + ".log");
    Processes.await(
        "its refusal",
        MetaCluster.PATIENCE,
        () -> contentOf(log.toFile()).contains("is a copy or was rolled"));
  }

  @Test
  void aNodeThatHasReadALaterCommitForItselfStopsNoLeader() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    StoredImages backups = StoredImages.backups(cluster.objects());
    CatalogImage drill = backups.read(backUp()).ofNoCluster().restored(0, List.of());
    cluster.kill(cluster.names());
    router.vanish();
    backups.write(drill.timeline().commit(), drill, dir.resolve("scratch"));
    MetaUser stray = cluster.connect(Role.ROUTER);
    stray.awaitCommit(drill.timeline().commit());

    cluster.start(cluster.names());

    Processes.await("its poll", MetaCluster.PATIENCE, () -> !stray.meta().feed().leaderless());
    new Producer(cluster.connect(Role.ROUTER)).assertNothingLostOrDoubled();
  }

  @Test
  void aDamagedIdInStorageStopsNeitherAReplicaNorARestore() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    pushFiles(2);
    byte[] sound = cluster.objects().get("meta/cluster-id");
    byte[] another = sound.clone();
    another[0] = (byte) (sound[0] == '0' ? '1' : '0');
    Processes.await(
        "a backup with the id",
        MetaCluster.PATIENCE,
        () -> StoredImages.backups(cluster.objects()).read(backUp()).cluster() != null);

    cluster.kill(cluster.names());
    cluster.objects().put("meta/cluster-id", another);
    cluster.start(cluster.names());
    pushFiles(2);

    cluster.kill(cluster.names());
    cluster.names().forEach(this::wipe);
    cluster.objects().put("meta/cluster-id", new byte[3]);
    assertThat(varve("restore").output()).contains("from seq 4", "Restored");
    assertThat(cluster.objects().get("meta/cluster-id")).isEqualTo(sound);
  }

  @Test
  void aNodeThatOutlivesARollbackOfEverythingElseStopsTheLeader() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    String only = cluster.awaitLeader();
    cluster.kill(only);
    Path disk = copyOf(only);
    Path objects = copyOf("objects");
    cluster.start(only);
    producer.push(100);
    router.awaitCommit(producer.commit());

    cluster.kill(only);
    rollBack(only, disk);
    rollBack("objects", objects);
    cluster.start(only);

    awaitProblem("both were rolled back");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNodeThatIsRestartedAfterARollbackOfEverythingElseDoesNotJoin() throws Exception {
    start(1, BACKUPS_ON_REQUEST);
    UUID id = Objects.requireNonNull(Identity.storedIn(cluster.objects()));
    Path note = cluster.diskOf("router-1").resolve("seen-commit");
    Processes.await("its note", MetaCluster.PATIENCE, () -> Files.exists(note));
    assertThat(new NoteFile(note).read()).hasSize(2).startsWith(id.toString());

    Files.createDirectories(cluster.diskOf("store-2"));
    new NoteFile(cluster.diskOf("store-2").resolve(note.getFileName()))
        .write(List.of(id, 1_000_000));

    assertThat(cluster.connect(Role.STORE).awaitRefusal()).contains("both were rolled back");
  }

  @Test
  void aReplicaKeepsItsLogWhileItsBeginningIsDamagedAndNeedsOnlyOneCopy() throws Exception {
    start(3, BACKUPS_ON_REQUEST);
    backUp();
    assertThat(varve("restore", "--force").output()).contains("Restored");
    cluster.names().forEach(name -> cluster.awaitCommit(name, 1L << 46));
    String follower = cluster.othersThan(cluster.awaitLeader()).getFirst();
    cluster.kill(follower);
    Path aside = cluster.diskOf(follower).resolve("set-aside");
    Processes.deleteTree(aside);
    var copies = cluster.objects().list("meta/incarnations/");
    byte[] sound = cluster.objects().get(copies.getLast().key());
    copies.forEach(copy -> cluster.objects().put(copy.key(), new byte[9]));

    cluster.start(follower);
    awaitProblem("the state that its log starts from");
    cluster.objects().put(copies.getLast().key(), sound);

    cluster.awaitCommit(follower, cluster.admin().timeline().commit());
    assertThat(aside).doesNotExist();
  }

  /** They are real segments, since a restore checks their contents. */
  private void pushFiles(int batches) {
    RowBatchBuilder rows = new RowBatchBuilder(MetaUser.SCHEMA.types());
    for (long time = 0; time < MetaUser.ROWS_A_SEGMENT; time++) {
      rows.putLong(0, time);
      rows.endRow();
    }
    EncodedSegment segment = SegmentWriter.write(MetaUser.SCHEMA, rows.build());
    for (int i = 0; i < batches; i++) {
      String key = router.meta().session().nextObjectKey();
      cluster.objects().put(key, segment.bytes());
      producer.push(FileCheck.placed(key, 0, segment));
    }
  }

  private long backUp() {
    return cluster.admin().backUp();
  }

  private void awaitDeleted(String key) {
    Processes.await(
        key + " to go", MetaCluster.PATIENCE, () -> cluster.objects().list(key).isEmpty());
  }
}
