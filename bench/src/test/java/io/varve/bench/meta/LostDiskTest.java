package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.bench.rig.Processes;
import io.varve.meta.log.Witness;
import io.varve.timeline.ObjectKeys;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replicas come back empty, rolled back or damaged, and no acknowledged commit is lost. */
class LostDiskTest extends OnReplicas {
  private static final String BEHIND = "lacks acknowledged commits";

  @Test
  void aRolledBackReplicaDoesNotHelpElectALaggingOne() throws Exception {
    start(3, Map.of());
    producer.push(10);
    String a = cluster.awaitLeader();
    String b = cluster.othersThan(a).getFirst();
    String c = cluster.othersThan(a).getLast();
    cluster.kill(c);
    Path earlierB = copyOf(b);
    producer.push(10);

    cluster.kill(a, b);
    rollBack(b, earlierB);
    cluster.start(b, c);
    awaitProblem(BEHIND);
    assertThat(cluster.admin().status().problem()).doesNotContain("restore");
    assertWritesRefused();

    cluster.start(a);
    producer.assertNothingLostOrDoubled();
    awaitAllCaughtUp();
    cluster.kill(a);
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void twoCopiesTakenUnderLoadGiveWayToTheOneIntactDisk() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    String intact = cluster.awaitLeader();
    List<String> others = cluster.othersThan(intact);
    CompletableFuture<?> load = CompletableFuture.runAsync(() -> producer.push(150));
    List<Path> copies = List.of(copyOf(others.getFirst()), copyOf(others.getLast()));
    load.join();
    producer.push(5);
    awaitAllCaughtUp();

    cluster.kill(cluster.names());
    rollBack(others.getFirst(), copies.getFirst());
    rollBack(others.getLast(), copies.getLast());
    cluster.start(others);
    assertWritesRefused();

    cluster.start(intact);
    producer.assertNothingLostOrDoubled();
    awaitAllCaughtUp();
  }

  @Test
  void oneIntactDiskAndOneEmptyDiskResume() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    producer.push(100);
    String intact = cluster.awaitLeader();
    String emptied = cluster.othersThan(intact).getFirst();

    cluster.kill(cluster.names());
    wipe(emptied);
    cluster.start(intact, emptied);

    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aFollowerThatForgetsCatchesUpUnderTheSameLeader() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    producer.push(100);
    String follower = cluster.othersThan(cluster.awaitLeader()).getFirst();
    Path earlier = copyOf(follower);
    producer.push(3);
    awaitAllCaughtUp();

    cluster.kill(follower);
    rollBack(follower, earlier);
    cluster.start(follower);
    awaitAllCaughtUp();

    cluster.kill(follower);
    wipe(follower);
    cluster.start(follower);
    awaitAllCaughtUp();

    cluster.kill(cluster.othersThan(follower).getFirst());
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aDamagedSnapshotOrATornLogIsRepairedFromPeers() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    producer.push(100);
    String leader = cluster.awaitLeader();
    List<String> others = cluster.othersThan(leader);
    awaitAllCaughtUp();

    cluster.kill(others);
    damage(others.getFirst(), "snapshot\\.[0-9_]+");
    damage(others.getLast(), "log_inprogress.*");
    cluster.start(others);

    producer.assertNothingLostOrDoubled();
    awaitAllCaughtUp();
    assertThat(cluster.diskOf(others.getFirst()).resolve("set-aside")).isDirectory();
  }

  @Test
  void aLeaderReplacesASnapshotThatHasRottedBeforeANewReplicaNeedsIt() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    producer.push(100);
    String leader = cluster.awaitLeader();
    List<String> others = cluster.othersThan(leader);
    awaitAllCaughtUp();
    // Nothing commits from here on, so no later snapshot takes the damaged one's place.
    cluster.kill(others);
    wipe(others.getFirst());

    damage(leader, "snapshot\\.[0-9_]+");
    cluster.start(List.of(others.getFirst()));

    cluster.awaitCommit(others.getFirst(), producer.commit());
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aLeaderThatAppliedWhatWasNeverAcknowledgedStartsOver() throws Exception {
    start(3, Map.of());
    producer.push(10);
    String a = cluster.awaitLeader();
    List<String> others = cluster.othersThan(a);
    // With the witness out of reach, entries commit in Raft but nobody hears of them.
    Path objects = cluster.dir().resolve("objects");
    Path away = Files.move(objects, cluster.dir().resolve("away"));
    awaitProblem("Object storage is failing");
    List<Path> copies = List.of(copyOf(others.getFirst()), copyOf(others.getLast()));
    assertWritesRefused();

    cluster.pause(a);
    cluster.kill(others);
    Files.move(away, objects);
    rollBack(others.getFirst(), copies.getFirst());
    rollBack(others.getLast(), copies.getLast());
    cluster.start(others);
    producer.push(10);
    cluster.resume(a);

    awaitAllCaughtUp();
    assertThat(cluster.diskOf(a).resolve("set-aside")).isDirectory();
    cluster.kill(others.getFirst());
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aSoleReplicaResumesIntactButNotRolledBack() throws Exception {
    start(1, Map.of());
    String only = cluster.awaitLeader();
    Path earlier = copyOf(only);
    producer.push(10);
    cluster.kill(only);
    Path intact = copyOf(only);

    rollBack(only, earlier);
    cluster.start(only);
    awaitProblem(BEHIND);
    cluster.kill(only);
    cluster.start(only); // It has made itself leader once, which must not make it look current.
    assertWritesRefused();

    cluster.kill(only);
    rollBack(only, intact);
    cluster.start(only);
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aReplicaThatIsKilledAsItsFirstTermBeginsKnowsItsStorage() throws Exception {
    cluster = new MetaCluster(dir, 1, Map.of());
    String only = cluster.names().getFirst();
    cluster.start(only);
    Witness witness = new Witness(cluster.objects(), Clock.SYSTEM);
    Processes.await("a mark", MetaCluster.PATIENCE, Duration.ofMillis(1), () -> !witness.isBlank());
    cluster.kill(only);
    // An upload whose commit never came is in no catalog, like another cluster's files.
    cluster.objects().put(ObjectKeys.of(1, ObjectKeys.FIRST_NUMBER), new byte[1]);

    cluster.start(only);

    assertThat(cluster.awaitLeader()).isEqualTo(only);
  }

  @Test
  void aDeadReplicaIsReplacedAtAnotherAddress() throws Exception {
    start(3, Map.of());
    producer.push(10);
    String dead = cluster.awaitLeader();
    cluster.kill(dead);
    wipe(dead);

    assertThat(varve("move-replica", dead, cluster.relocate(dead)).exit()).isZero();
    cluster.start(dead);
    awaitAllCaughtUp();

    cluster.kill(cluster.othersThan(dead).getFirst());
    producer.assertNothingLostOrDoubled();
  }

  @Test
  void aMoveDoesNotHideAReplicaAtItsConfiguredAddress() throws Exception {
    start(1, Map.of());
    String only = cluster.awaitLeader();
    cluster.kill(only);
    String abandoned = "127.0.0.1:" + Processes.freePorts(2);
    assertThat(varve("move-replica", only, abandoned).exit()).isZero();
    assertWritesRefused(); // The router has looked for moves.

    cluster.start(only);

    producer.assertNothingLostOrDoubled();
  }

  private void damage(String replica, String fileName) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.diskOf(replica))) {
      List<Path> targets =
          files.filter(file -> String.valueOf(file.getFileName()).matches(fileName)).toList();
      assertThat(targets).isNotEmpty();
      for (Path target : targets) {
        try (RandomAccessFile file = new RandomAccessFile(target.toFile(), "rw")) {
          file.seek(30);
          file.writeLong(0x0123456789ABCDEFL);
        }
      }
    }
  }
}
