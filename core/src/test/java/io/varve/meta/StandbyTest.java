package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.node.Identity;
import io.varve.known.KnownBug;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Failover;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.PromotionReport;
import io.varve.meta.recovery.Restore;
import io.varve.objects.InterruptedStore;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.timeline.Node;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    original
        .storage()
        .list(KnownStandbys.PREFIX)
        .forEach(it -> original.storage().delete(it.key()));
    var _ = original.eraseTheLastPush(() -> {});

    assertThat(promotion.run().lines(History.read(original.storage())))
        .anyMatch(line -> line.endsWith("(final DELETE of t) was submitted"));
  }

  @Test
  @KnownBug(id = "N4530", failsWith = "the files of the promoted standby")
  void anAcknowledgedAppendOutlivesTheOriginalsStorage() {
    follower.round();
    original.push();
    String acknowledged = original.now().table().getLast();

    assertThat(NeededFile.in(promotion.run().state()))
        .map(each -> each.file().key())
        .as("the files of the promoted standby")
        .contains(acknowledged);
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

  @Test
  void itStaysAtAForkAfterTheOriginalsNumbersHavePassedItsOwn() {
    MemoryObjectStore old = copyOf(original.storage());
    byte[] oldDisk = original.disk();
    original.push();
    follower.round();

    time.run(original.wallMillis() - time.wallMillis() + 10_000);
    StoredLeader again = new StoredLeader(old, time, oldDisk, dir, 2);
    time.run(60_000);
    assertThat(again.image().timeline().commit()).isGreaterThan(original.commit());

    assertStaysWithTheOriginal(old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotFollowARestoreOfAnOldCopy(boolean replays) throws Restore.WouldLose {
    MemoryObjectStore old = copyOf(original.storage());
    original.push();
    follower.round();

    var _ = new Restore(old, null, replays, false).run(null);

    assertStaysWithTheOriginal(old);
  }

  private void assertStaysWithTheOriginal(ObjectStore fork) {
    assertThatThrownBy(followerOf(fork, standby)::round)
        .hasMessageContaining("rolled back")
        .extracting("code")
        .isEqualTo(ErrorCode.CONFLICT);
    assertThatThrownBy(failover(fork, promotion)::run).hasMessageContaining("rolled back");
    StorageLife.assertHolds(standby, promotion.run().state(), original.now());
  }

  @Test
  void itFollowsGoingBackPastCommitsThatCameDuringTheRestore() throws Restore.WouldLose {
    original.backUp();
    StorageLife.Contents backedUp = original.now();
    original.push();
    Runnable overtake =
        () -> {
          original.push();
          follower.round();
        };

    var _ =
        new Restore(new InterruptedStore(original.storage(), 0, overtake), null, false, false)
            .run(null);
    follower.round();

    StorageLife.assertHolds(standby, promotion.run().state(), backedUp);
  }

  @Test
  void aPromotedClusterKnowsTheOriginalsStoresButNotTheirAddresses() {
    original.startAStore("store-9");
    follower.round();
    var _ = promotion.run();

    assertThat(History.read(standby).latest().gone())
        .extracting(Node::name, Node::rpc)
        .containsExactly(tuple("store-9", ""));
  }

  @Test
  void theReportOfGoingBackNamesAProducerThatBeganAfterTheBackup() {
    original.backUp();
    original.pushAs("web-2");

    assertThat(new Restore(original.storage(), null, false, false).preview().lines())
        .contains("  producer web-2 must send again from seq 0");
  }

  @Test
  void aBadCopyStaysKnownUntilItIsMended() {
    String key = damageANewFile();
    Follower lenient = new Follower(original.storage(), standby, true, time);
    assertThatThrownBy(lenient::round).hasMessageContaining(key);
    lenient.round();
    assertThatThrownBy(promotion::run).hasMessageContaining(key);

    original.storage().put(key, StorageLife.SEGMENT.bytes());
    follower.round();

    assertThat(standby.get(key)).isEqualTo(StorageLife.SEGMENT.bytes());
    assertThat(promotion.run().faults()).isEmpty();
  }

  @Test
  void aLostFileThatOnlyAnUndoWantsDoesNotHoldItBack() {
    String key = damageANewFile();
    assertThatThrownBy(follower::round).hasMessageContaining(key);

    original.correct();
    follower.round();

    assertThat(follower.commit()).isEqualTo(original.commit());
    assertThat(promotion.preview().faults()).singleElement().asString().contains("undo", key);
  }

  @Test
  void aFailoverLosesOnlyTheBadFileAndOnlyIfThatIsAccepted() {
    follower.round();
    String key = damageANewFile();
    original.push();

    assertThatThrownBy(failover(original.storage(), promotion)::run)
        .hasMessageContainingAll("was not promoted", key, "--accept-loss");
    original.push(); // It is not sealed.
    PromotionReport report = failover(original.storage(), new Promotion(standby, true)).run();

    assertThat(report.faults()).singleElement().asString().contains(key);
    StorageLife.assertHolds(standby, report.state(), original.now());
  }

  @Test
  void theOriginalAcknowledgesNothingAfterAFailoverUntilItIsRestored() throws Restore.WouldLose {
    follower.round();
    // The standby's first write is the note of the first round.
    var busy = new Promotion(new InterruptedStore(standby, 1, original::push), false);

    StorageLife.assertHolds(
        standby, failover(original.storage(), busy).run().state(), original.now());

    StorageLife.Contents last = original.now();
    assertThatThrownBy(original::push).hasMessageContaining("does not lead");
    CatalogImage restored = new Restore(original.storage(), null, true, false).run(null).state();
    StorageLife.assertHolds(original.storage(), restored, last);
  }

  @Test
  void anOriginalThatCannotBeSealedIsLeftOnlyIfThatIsAccepted() {
    follower.round();
    original.push();
    ObjectStore readOnly = readOnly(original.storage());

    assertThatThrownBy(failover(readOnly, promotion)::run).hasMessageContaining("not be sealed");
    PromotionReport report = failover(readOnly, new Promotion(standby, true)).run();

    StorageLife.assertHolds(standby, report.state(), original.now());
  }

  /** A fault is a kill, one failed request, or an outage that lasts. */
  @ParameterizedTest
  @ValueSource(strings = {"kill", "error", "outage"})
  void aFailoverThatIsStoppedAtAnyRequestLosesNothing(String fault) {
    follower.round();
    original.mergeAllPushedAndWait();
    original.push();

    for (int stop = 0, made = 1; stop < made; stop++) {
      MemoryObjectStore source = copyOf(original.storage());
      MemoryObjectStore target = copyOf(standby);
      AtomicInteger requests = new AtomicInteger();
      int first = stop;
      Consumer<String> faulty =
          _ -> {
            int number = requests.getAndIncrement();
            if (number == first || (number > first && !fault.equals("error"))) {
              throw fault.equals("kill")
                  ? new InterruptedStore.Killed()
                  : new VarveException(ErrorCode.UNAVAILABLE, "It timed out");
            }
          };
      var _ =
          catchThrowable(
              failover(
                      intercepted(source, faulty),
                      new Promotion(intercepted(target, faulty), false))
                  ::run);
      made = requests.get() > stop ? stop + 2 : 0;
      if (new Witness(target, time).isBlank()) {
        var _ = failover(source, new Promotion(target, false)).run();
      }

      StorageLife.assertHolds(target, History.read(target).latest(), original.now());
      assertThat(new Witness(source, time).read().kind()).isEqualTo(Mark.Kind.SEAL);
    }
  }

  @Test
  void aCompletedErasureDoesNotComeBackWithAPromotion() {
    follower.round();
    AtomicInteger minutes = new AtomicInteger();
    String erased =
        original.eraseTheLastPush(() -> {
          if (minutes.incrementAndGet() > 15) {
            follower.round();
          }
        });

    assertThat(NeededFile.in(promotion.run().state()))
        .as("the erased file")
        .noneMatch(each -> each.file().key().equals(erased));
  }

  @Test
  void oneThatNoErasureWaitsForIsPromotedOnlyIfThatIsAccepted() {
    followerOf(readOnly(original.storage()), standby).round();

    assertThatThrownBy(promotion::run).hasMessageContainingAll("erased", "--accept-loss");
    assertThat(new Promotion(copyOf(standby), true).run().faults()).isEmpty();
    assertThat(
            failover(copyOf(original.storage()), new Promotion(copyOf(standby), false))
                .run()
                .faults())
        .isEmpty();
    follower.round();
    assertThat(promotion.run().faults()).isEmpty();
  }

  @Test
  void aFailoverMendsACopyThatHasRotted() {
    follower.round();
    String key = original.now().table().getLast();
    standby.put(key, new byte[StorageLife.SEGMENT.bytes().length]);
    assertThat(promotion.preview().faults()).hasSize(1);

    var _ = failover(original.storage(), promotion).run();

    assertThat(standby.get(key))
        .as("the copy that had rotted")
        .isEqualTo(StorageLife.SEGMENT.bytes());
  }

  private String damageANewFile() {
    original.push();
    String key = original.now().table().getLast();
    original.storage().put(key, new byte[StorageLife.SEGMENT.bytes().length]);
    return key;
  }

  private Failover failover(ObjectStore source, Promotion promotion) {
    return new Failover(source, promotion, time, _ -> {});
  }

  private MemoryObjectStore copyOf(ObjectStore storage) {
    MemoryObjectStore copy = new MemoryObjectStore(time);
    storage.list("").forEach(object -> copy.put(object.key(), storage.get(object.key())));
    return copy;
  }

  private static ObjectStore readOnly(ObjectStore storage) {
    return intercepted(
        storage,
        request -> {
          if (request.startsWith("put")) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "Access denied");
          }
        });
  }

  /** Gives each request's name to something that may fail it. */
  private static ObjectStore intercepted(ObjectStore storage, Consumer<String> before) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          before.accept(method.getName());
          try {
            return method.invoke(storage, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(StandbyTest.class.getClassLoader(), types, handler);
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
