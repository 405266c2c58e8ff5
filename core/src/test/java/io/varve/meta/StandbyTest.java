package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VirtualLoop;
import io.varve.cluster.node.Identity;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.Restore;
import io.varve.objects.InterruptedStore;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a standby refuses and reports. {@link StandbyModelTest} has its races. */
class StandbyTest {
  private final VirtualLoop time = new VirtualLoop();
  private final MemoryObjectStore standby = new MemoryObjectStore(time);
  private final Promotion promotion = new Promotion(standby, false);
  @TempDir private Path dir;
  private StorageLife original;
  private Follower follower;

  @BeforeEach
  void start() {
    original = newCluster();
    follower = followerOf(original.storage(), standby);
  }

  @Test
  void theLagGrowsUntilARoundEndsAndOutlivesARestart() {
    assertThat(follower.lagSeconds()).isInfinite();
    follower.round();
    time.run(7_000);
    assertThat(follower.lagSeconds()).isEqualTo(7);

    original.push();
    original.storage().delete(original.now().table().getLast());
    Follower restarted = followerOf(original.storage(), standby);
    assertThatThrownBy(restarted::round).hasMessageContaining("could not be copied");
    assertThat(restarted.lagSeconds()).isEqualTo(7);
  }

  @Test
  void withoutTheOriginalItSaysWhatAFollowerLastSaw() {
    follower.round();
    long commit = original.commit();
    Instant whole = Instant.ofEpochMilli(time.wallMillis());
    time.run(5_000);
    original.push();
    Runnable kill =
        () -> {
          throw new InterruptedStore.Killed();
        };
    // Its writes are the claim, the note and the file.
    Follower killed = followerOf(original.storage(), new InterruptedStore(standby, 2, kill));
    assertThatThrownBy(killed::round).hasMessage("killed");

    assertThat(String.join("\n", promotion.run().lines(null)))
        .contains(
            "Standby: commit %d, with all that was acknowledged by %s".formatted(commit, whole),
            "Lacks: commits %d to %d".formatted(commit + 1, original.commit()),
            "any commit after %d, which was the original's last at %s"
                .formatted(original.commit(), whole.plusSeconds(5)));
  }

  @Test
  void itNamesAnErasureThatItLacks() {
    follower.round();
    var _ = original.eraseTheLastPush();

    assertThat(promotion.run().lines(History.read(original.storage())))
        .anyMatch(line -> line.endsWith("(final DELETE of t) was submitted"));
  }

  @Test
  void aFileThatTheOriginalHasDamagedHoldsItBackUnlessTheLossIsAccepted() {
    follower.round();
    long before = original.commit();
    original.push();
    String key = original.now().table().getLast();
    original.storage().put(key, new byte[StorageLife.SEGMENT.bytes().length]);

    assertThatThrownBy(follower::round).hasMessageContaining(key);
    assertThatThrownBy(follower::round).hasMessageContaining("--accept-loss");
    assertThat(promotion.preview().state().timeline().commit()).isEqualTo(before);

    Follower lenient = new Follower(original.storage(), standby, true, time);
    assertThatThrownBy(lenient::round).hasMessageContaining("a later commit is tried");
    lenient.round();
    assertThat(promotion.preview().faults()).hasSize(1);
    original.storage().put(key, StorageLife.SEGMENT.bytes());
    lenient.round();
    assertThat(promotion.preview().faults()).isEmpty();
  }

  @Test
  void oneThatLacksAFileIsNotFencedSoItsFollowerMendsIt() {
    follower.round();
    String key = original.now().table().getLast();
    standby.delete(key);

    assertThatThrownBy(promotion::run).hasMessageContaining(key);
    time.run(600_000);
    follower.round();
    assertThat(promotion.run().faults()).isEmpty();
  }

  @Test
  void oneDamagedStateStopsNoPromotion() {
    follower.round();
    standby.put(standby.list(UnfinishedCopy.STANDBY).getFirst().key(), new byte[9]);

    StorageLife.assertHolds(standby, promotion.run().state(), original.now());
  }

  @Test
  void itTakesNeitherAnotherClusterNorAPlainCopy() {
    assertThatThrownBy(promotion::run).hasMessageContaining("no standby");
    follower.round();
    ObjectStore other = newCluster().storage();

    assertThatThrownBy(followerOf(other, standby)::round).hasMessageContaining("not empty");
    assertThatThrownBy(followerOf(original.storage(), other)::round)
        .hasMessageContaining("already holds a cluster");
    assertThatThrownBy(() -> promotion.requireStandbyOf(other)).hasMessageContaining("no standby");
    assertThatThrownBy(new Promotion(other, false)::run).hasMessageContaining("already holds");
    assertThatThrownBy(() -> new Restore(original.storage(), null, true, false).copyTo(standby))
        .hasMessageContaining("not empty");
    assertThat(UnfinishedCopy.objectionTo(standby)).contains("promote");
  }

  @Test
  void itDoesNotFollowStorageThatWasRolledBack() {
    MemoryObjectStore old = new MemoryObjectStore();
    original.storage().list("").forEach(it -> old.put(it.key(), original.storage().get(it.key())));
    original.push();
    follower.round();

    assertThatThrownBy(followerOf(old, standby)::round).hasMessageContaining("rolled back");
    StorageLife.assertHolds(standby, promotion.run().state(), original.now());
  }

  private StorageLife newCluster() {
    StorageLife life = new StorageLife(1, dir);
    Identity.establishIn(life.storage(), null);
    life.push();
    return life;
  }

  private Follower followerOf(ObjectStore source, ObjectStore target) {
    return new Follower(source, target, false, time);
  }
}
