package io.varve.meta;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.ImageObjects;
import io.varve.cluster.node.Identity;
import io.varve.meta.StorageLife.Contents;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.PromotionReport;
import io.varve.objects.InterruptedStore;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Followers and promotions of a standby, beside a {@link StorageLife} as its original. */
final class StandbyLife {
  private final Random random;
  private final Path dir;
  private final StorageLife original;
  private final VirtualLoop time = new VirtualLoop();
  private final Watched standby = new Watched();
  private final List<String> story = new CopyOnWriteArrayList<>();

  /** What the original held at each commit that a follower can have read. */
  private final Map<Long, Contents> contents = new HashMap<>();

  private Follower steady;
  private long promised;
  private @Nullable Contents promoted;

  StandbyLife(long seed, Path dir) {
    this.random = new Random(seed);
    this.dir = dir;
    original = new StorageLife(seed, dir);
    Identity.establishIn(original.storage(), null);
    steady = followerOn(standby);
    live();
    follow();
  }

  List<String> story() {
    return story;
  }

  void step() {
    switch (random.nextInt(11)) {
      case 0, 1, 2 -> live();
      case 3, 4 -> follow();
      case 5 -> followUntil(this::kill);
      case 6 -> followUntil(this::fallBehind);
      case 7 -> followUntil(this::overtake);
      case 8 -> erase();
      case 9 -> bringBackAFile();
      default -> steady = followerOn(standby);
    }
    assertPromotable(new Promotion(standby, false).preview());
  }

  /** Promotes while a follower, whose commit no longer needs the standby's files, is paused. */
  void end() {
    follow();
    rewriteAll();
    followUntil(this::promote);
    if (promoted == null) {
      promote();
    }
    List<ObjectInfo> before = standby.list("");
    assertThat(catchThrowable(steady::round)).hasMessageContaining("has been promoted");
    assertThat(catchThrowable(followerOn(standby)::round)).hasMessageContaining("promoted");
    assertThat(standby.list("")).isEqualTo(before);
    assertThat(standby.list(UnfinishedCopy.STANDBY))
        .allMatch(object -> object.key().matches(".*/(seen|name)"));

    StoredLeader leader = new StoredLeader(standby, time, null, dir, random.nextLong());
    time.run(200_000);
    StorageLife.assertHolds(standby, leader.image(), requireNonNull(promoted));
    assertThat(Identity.storedIn(standby)).isNotEqualTo(Identity.storedIn(original.storage()));
    assertThat(leader.image().timeline().nodes()).isEmpty();
  }

  private void live() {
    for (int steps = 1 + random.nextInt(4); steps > 0; steps--) {
      original.step();
    }
    remember();
  }

  private void rewriteAll() {
    original.push();
    original.mergeAllPushedAndWait();
    original.push();
    remember();
  }

  private void remember() {
    contents.put(original.commit(), original.now());
  }

  /** An undisturbed round reaches the original's last commit. */
  private void follow() {
    steady.round();
    assertThat(steady.commit()).isEqualTo(original.commit());
    promised = steady.commit();
  }

  /** Once it is complete, neither a file nor a catalog of the standby has what was erased. */
  private void erase() {
    original.push();
    remember();
    follow();
    String erased =
        original.eraseTheLastPush(() -> {
          remember();
          followerOn(standby).round();
        });
    StorageLife.assertNoStoredTableHas(standby, erased);
    assertThat(standby.has(erased)).isFalse();
    remember();
    steady = followerOn(standby);
    follow();
    assertThat(standby.list(ObjectKeys.PREFIX))
        .extracting(ObjectInfo::key)
        .doesNotContain(erased)
        .allMatch(original.storage()::has);
    StorageLife.assertNoStoredTableHas(standby, erased);
    story.add("erased");
  }

  /** A paused follower's commit does not need a file, and a later one does again. */
  private void bringBackAFile() {
    original.push();
    original.backUp();
    remember();
    follow();
    original.mergeTheLastPush();
    remember();
    followUntil(() -> {
      original.goBackToTheNewest();
      remember();
      follow();
      story.add("went back");
    });
  }

  private void followUntil(Runnable meanwhile) {
    Follower follower = followerOn(stoppedBy(meanwhile));
    Throwable failure = catchThrowable(follower::round);
    if (failure instanceof VarveException e && e.code() == ErrorCode.DAMAGED) {
      assertThat(e).hasMessageContaining("could not be copied");
      story.add("lost a file by lagging");
    } else if (failure instanceof VarveException e && promoted != null) {
      assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT);
      story.add("fenced");
    } else if (failure == null) {
      promised = Math.max(promised, follower.commit());
    } else if (!(failure instanceof InterruptedStore.Killed)) {
      throw new AssertionError(failure);
    }
  }

  /** A pause of a process stops the reads of its other threads too. */
  private ObjectStore stoppedBy(Runnable meanwhile) {
    ObjectStore stopped = new InterruptedStore(standby, random.nextInt(10), meanwhile);
    InvocationHandler oneAtATime =
        (_, method, arguments) -> {
          synchronized (stopped) {
            try {
              return method.invoke(stopped, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          }
        };
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, oneAtATime);
  }

  private void kill() {
    story.add("killed");
    throw new InterruptedStore.Killed();
  }

  private void fallBehind() {
    rewriteAll();
    story.add("paused");
  }

  private void overtake() {
    live();
    rewriteAll();
    follow();
    story.add("overtaken");
  }

  private void promote() {
    Runnable rival =
        () -> {
          if (new Witness(standby, time).isBlank()) {
            adopt(new Promotion(standby, false).run());
          }
        };
    var stopped =
        new InterruptedStore(
            standby, random.nextInt(14), random.nextBoolean() ? this::kill : rival);
    Throwable failure = catchThrowable(() -> adopt(new Promotion(stopped, false).run()));
    if (failure instanceof AssertionError) {
      throw new AssertionError(failure);
    } else if (new Witness(standby, time).isBlank()) {
      assertThat(UnfinishedCopy.objectionTo(standby)).contains("promote");
      rival.run();
      story.add("promoted again");
    } else if (promoted == null) {
      // It was killed after it took effect. Its backup has the commit that it took.
      promoted = contents.get(History.read(standby).latest().backups().getLast());
      standby.list(UnfinishedCopy.STANDBY).forEach(left -> standby.delete(left.key()));
    }
    StorageLife.assertHolds(standby, History.read(standby).latest(), requireNonNull(promoted));
  }

  private void adopt(PromotionReport report) {
    assertPromotable(report);
    promoted = contents.get(report.state().timeline().commit());
    long commit = report.state().timeline().commit();
    assertThat(report.lines(History.read(original.storage())))
        .contains(
            commit == original.commit()
                ? "Lacks: no commit that the original's object storage has a record of"
                : "Lacks: commits %d to %d".formatted(commit + 1, original.commit()));
  }

  private void assertPromotable(PromotionReport report) {
    long commit = report.state().timeline().commit();
    assertThat(commit).isGreaterThanOrEqualTo(promised);
    assertThat(report.faults()).isEmpty();
    StorageLife.assertHolds(standby, report.state(), requireNonNull(contents.get(commit)));
  }

  private Follower followerOn(ObjectStore target) {
    return new Follower(original.storage(), target, false, time);
  }

  /** Checks after each write that a promotion would find, or has found, a whole commit. */
  private final class Watched extends MemoryObjectStore {
    Watched() {
      super(time);
    }

    @Override
    public synchronized void put(String key, byte[] bytes) {
      super.put(key, bytes);
      check();
    }

    @Override
    public synchronized void delete(String key) {
      super.delete(key);
      check();
    }

    private void check() {
      if (promoted != null) {
        assertThat(promoted.all()).as("files of the promoted commit").allMatch(this::has);
      } else if (promised > 0 && new Witness(this, time).isBlank()) {
        List<ObjectInfo> states = new ArrayList<>(list(UnfinishedCopy.STANDBY));
        states.removeIf(each -> NumberedKey.parse(UnfinishedCopy.STANDBY, each.key()) == null);
        CatalogImage newest = ImageObjects.read(this, states.getLast().key());
        StorageLife.assertHolds(
            this, newest, requireNonNull(contents.get(newest.timeline().commit())));
      }
    }
  }
}
