package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.meta.log.Archive;
import io.varve.meta.log.Log;
import io.varve.meta.log.LogStateMachine.Change;
import io.varve.meta.log.Peers;
import io.varve.meta.log.Recorder;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Method;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One run of a sole replica, in virtual time: the real catalog, witness, backups and reaper on
 * object storage. A command has its outcome when the call returns. The run ends for good when a
 * mark cannot be written.
 */
final class StoredLeader implements Log {
  final Reaper reaper;

  /** The replicas, and the addresses of the stores, that still hold erased rows. */
  final Set<String> unclearDisks = new HashSet<>();

  private final VirtualLoop time;
  private final Feed feed;
  private final Proposer proposer;
  private final CatalogMachine machine;
  private final Recorder recorder;
  private final Backups backups;
  private @Nullable Reign reign;

  /**
   * @param disk what an earlier run of this incarnation left, or null to start from its beginning
   */
  StoredLeader(ObjectStore objects, VirtualLoop time, byte @Nullable [] disk, Path dir, long seed) {
    this.time = time;
    Loop commands = new AtOnce();
    feed = new Feed(this, commands);
    Witness witness = new Witness(objects, time);
    long incarnation = witness.read().incarnation();
    proposer =
        new Proposer(
            this, feed::imageOfLeader, commands, Duration.ZERO, new SplittableRandom(seed));
    var agreement =
        new Agreement(List.of(), AgreementTest.peers(Map.of()), Duration.ofDays(9), time, _ -> {});
    machine =
        new CatalogMachine(new Beginnings(objects), feed, proposer, agreement, new Identity());
    Change loaded = disk == null ? Objects.requireNonNull(machine.begin(incarnation)) : load(disk);
    loaded.reveal().run();
    recorder = new Recorder(witness, loaded.commit(), dir.resolve("state"));
    reign = new Reign(incarnation, 1);
    Leader leader = new Leader(this, feed, proposer);
    Loop chores = new WhileLeading();
    backups =
        new Backups(
            leader,
            StoredImages.backups(objects),
            new Archive(objects),
            dir.resolve("backup"),
            Duration.ofSeconds(60),
            2,
            chores);
    backups.start();
    Peers nodes =
        new Peers() {
          @Override
          @SuppressWarnings("unchecked") // The reaper's only call gives a Boolean.
          public <Q, R> CompletableFuture<R> call(
              String name, Method<Q, R> method, Q request, Duration timeout) {
            return CompletableFuture.completedFuture((R) (Boolean) !unclearDisks.contains(name));
          }
        };
    reaper =
        new Reaper(leader, objects, backups, new NodeDisks(List.of("meta"), nodes, nodes), chores);
    reaper.start();
    chores.execute(() ->
        leader.repeat(
            chores,
            Duration.ofSeconds(2),
            "tick",
            () -> {
              recorder.sweep();
              leader.proposer().submit(new Command.Tick()).join();
            }));
    proposer.barrier().join();
  }

  private Change load(byte[] bytes) {
    try {
      return machine.load(new ByteArrayInputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable Reign reign() {
    return reign;
  }

  @Override
  public OptionalLong confirmedAtNanos() {
    return OptionalLong.of(time.nanos());
  }

  @Override
  public CompletableFuture<?> append(byte[] entry) {
    Change change = machine.apply(entry);
    try {
      if (recorder.record(entry, change.commit(), machine.image())) {
        change.reveal().run();
        return CompletableFuture.completedFuture(null);
      }
    } catch (VarveException _) {
      // The entry stays on the disk, and the next run has it only inside a snapshot.
    }
    reign = null;
    return CompletableFuture.failedFuture(new VarveException(ErrorCode.NO_QUORUM, "It has ended"));
  }

  Outcome submit(Command command) {
    return proposer.submit(command).join();
  }

  CatalogImage image() {
    return feed.image();
  }

  long backUp() {
    CompletableFuture<Long> taken = backups.takeNow();
    time.run(0);
    return taken.resultNow();
  }

  /** Ends the run, and returns its disk. */
  byte[] kill() {
    reign = null;
    return disk();
  }

  byte[] disk() {
    var out = new ByteArrayOutputStream();
    try {
      machine.image().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Virtual time, until the run ends. */
  private class WhileLeading implements Loop {
    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      time.schedule(
          delay,
          () -> {
            if (reign != null) {
              task.run();
            }
          });
    }

    @Override
    public long nanos() {
      return time.nanos();
    }

    @Override
    public long wallMillis() {
      return time.wallMillis();
    }
  }

  /** Runs tasks before the outermost call returns, so that chores can block on a command. */
  private final class AtOnce extends WhileLeading {
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        for (; !tasks.isEmpty(); tasks.remove()) {
          tasks.element().run();
        }
      }
    }

    @Override
    public void schedule(Duration delay, Runnable task) {}
  }
}
