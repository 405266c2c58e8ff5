package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import io.varve.cluster.node.Role;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Replicas are killed and paused with their disks intact. */
class FailoverTest extends OnReplicas {
  @Test
  void commitsAndTheFeedCarryOnThroughKilledAndPausedLeaders() throws Exception {
    start(5, FREQUENT_SNAPSHOTS);
    List<Long> seen = new CopyOnWriteArrayList<>();
    router.meta().feed().subscribe(timeline -> seen.add(timeline.commit()));
    producer.push(20);

    String paused = cluster.awaitLeader();
    cluster.pause(paused);
    producer.push(20);
    cluster.kill(cluster.awaitLeader());
    producer.push(20);
    cluster.resume(paused);

    producer.assertNothingLostOrDoubled();
    cluster.awaitCommit(paused, producer.commit());
    assertThat(List.copyOf(seen)).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aLeaderThatCannotWriteGivesWayAndReturnsWhenItCan() throws Exception {
    start(3, Map.of());
    producer.push(10);
    String full = cluster.awaitLeader();

    limitFileSize(full, "1");
    producer.push(10);
    assertThat(cluster.awaitLeader()).isNotEqualTo(full);

    limitFileSize(full, "unlimited");
    awaitAllCaughtUp();
    cluster.kill(cluster.othersThan(full).getFirst());
    producer.assertNothingLostOrDoubled();
  }

  private void limitFileSize(String replica, String bytes) {
    var prlimit =
        new ProcessBuilder("prlimit", "--pid=" + cluster.pidOf(replica), "--fsize=" + bytes + ":");
    Processes.run(prlimit, dir.resolve("prlimit.log"), MetaCluster.PATIENCE);
  }

  @Test
  void anyMajorityResumesAfterAllAreKilled() throws Exception {
    start(3, FREQUENT_SNAPSHOTS);
    for (String absent : cluster.names()) {
      producer.push(30);
      cluster.kill(cluster.names());
      cluster.start(cluster.othersThan(absent));
      producer.assertNothingLostOrDoubled();
    }
  }

  @Test
  void withoutQuorumWritesFailSessionsLastAndANewRouterGetsEveryCommit() throws Exception {
    start(3, Map.of());
    MetaUser writer = cluster.connect(Role.WRITER);
    long session = writer.awaitSession();
    producer.push(20);
    String survivor = cluster.awaitLeader();

    // The survivor restarts too, so it must learn from the witness which of its entries count.
    cluster.kill(cluster.names());
    cluster.start(survivor);
    assertWritesRefused();
    assertThat(cluster.admin().status().problem()).contains("It takes 2 of the 3");
    MetaUser newcomer = cluster.connect(Role.ROUTER);
    assertThat(Producer.filesOf(newcomer.awaitCommit(0))).isEqualTo(producer.acknowledged());
    long unconfirmed = System.nanoTime() - newcomer.meta().feed().confirmedAtNanos();
    assertThat(Duration.ofNanos(unconfirmed)).isGreaterThan(Duration.ofDays(1));

    cluster.start(cluster.othersThan(survivor));
    producer.assertNothingLostOrDoubled();
    assertThat(newcomer.awaitCommit(producer.commit()).node(session)).isNotNull();
  }

  @Test
  void withNoReplicaANewRouterTakesAPeersTimelineOrElseTheBackup() throws Exception {
    start(3, Map.of());
    producer.push(5);
    cluster.admin().backUp();
    List<String> backedUp = producer.acknowledged();
    producer.push(5);
    router.awaitCommit(producer.commit());
    cluster.kill(cluster.names());

    MetaUser second = cluster.connect(Role.ROUTER);
    assertThat(Producer.filesOf(second.awaitCommit(0))).isEqualTo(producer.acknowledged());

    router.vanish();
    assertThat(Producer.filesOf(cluster.connect(Role.STORE).awaitCommit(0))).isEqualTo(backedUp);
  }

  @Test
  void aSilentNodeLosesItsSessionAndAnEvictedOneOpensAnother() throws Exception {
    start(3, Map.of());
    MetaUser dying = cluster.connect(Role.WRITER);
    MetaUser evicted = cluster.connect(Role.WRITER);
    long dead = dying.awaitSession();
    long first = evicted.awaitSession();
    producer.push(1);

    dying.vanish();
    router.run(new Command.CloseSession(first));

    Processes.await("a new session", MetaCluster.PATIENCE, () -> evicted.awaitSession() > first);
    Processes.await("the expiry", MetaCluster.PATIENCE, () -> evicted.current().node(dead) == null);
    Timeline outline = evicted.meta().latest().join();
    assertThat(outline.node(evicted.awaitSession())).isNotNull();
    assertThat(outline.requireTable(MetaUser.TABLE).buckets()).isEmpty();
  }
}
