package io.varve.meta.log;

import io.varve.base.VarveException;
import io.varve.meta.log.LogStateMachine.Change;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link LogStateMachine} under Ratis. It takes its own snapshots in the background, because
 * Ratis would take them on the thread that applies entries.
 */
final class RaftMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMachine.class);

  /** Counted for each entry, so that a log of empty ones is truncated too. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A large state is written again once the log has grown by this fraction of its size. */
  private static final int SNAPSHOT_TO_LOG_RATIO = 8;

  /** What the replica around this machine needs to hear, all on the applying thread. */
  interface Events {
    /** The entry has no bytes if the change is a whole state. */
    void applied(Position position, Change change, byte[] entry, LogStateMachine.Image state);

    /** This replica leads, and has applied all that earlier leaders committed. */
    void elected();

    /** The disk failed, so the replica must be opened again. */
    void failed(Throwable cause);
  }

  private record Latest(Position position, LogStateMachine.Image image) {}

  private final LogSettings settings;
  private final long incarnation;
  private final LogStateMachine machine;
  private final Events events;
  private final Executor background;
  private final SnapshotFiles files;

  private volatile Position applied = Position.NONE;
  private volatile LifeCycle.State state = LifeCycle.State.RUNNING;
  private volatile @Nullable VarveException lacksBeginning;
  private volatile boolean awaitsSnapshot;
  private volatile boolean snapshotting;

  /** Set after any snapshot of that entry has been asked for. */
  private volatile @Nullable Latest latest;

  private volatile long snapshotBytes;
  private volatile long scrubbedFor;
  private volatile long scrubbedThrough;
  private @Nullable Scrub scrub;
  private long bytesSinceSnapshot;
  private double dueShare = drawShare();

  RaftMachine(
      LogSettings settings,
      long incarnation,
      Path folder,
      LogStateMachine machine,
      Events events,
      Executor background) {
    this.settings = settings;
    this.incarnation = incarnation;
    this.machine = machine;
    this.events = events;
    this.background = background;
    this.files = new SnapshotFiles(folder.resolve("snapshot.draft"));
  }

  /** Replicas apply the same entries, and would otherwise all write their snapshots at once. */
  private static double drawShare() {
    return ThreadLocalRandom.current().nextDouble(0.5, 1);
  }

  /** The last of our own entries that was applied. Those that Ratis adds do not count. */
  Position applied() {
    return applied;
  }

  Position snapshotPosition() {
    SingleFileSnapshotInfo snapshot = files.getLatestSnapshot();
    return snapshot == null ? Position.NONE : Position.of(snapshot.getTermIndex());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    files.init(storage);
    load(files.getLatestSnapshot());
  }

  @Override
  public synchronized void pause() {
    state = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() throws IOException {
    load(files.loadLatestSnapshot());
    state = LifeCycle.State.RUNNING;
  }

  private void load(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
    if (snapshot == null) {
      Change first = begin();
      awaitsSnapshot = first == null;
      if (first != null) {
        events.applied(Position.NONE, first, new byte[0], machine.image());
      }
      return;
    }
    try (InputStream in = SnapshotFiles.open(snapshot)) {
      Change change = machine.load(in);
      awaitsSnapshot = false;
      snapshotBytes = Files.size(snapshot.getFile().getPath());
      bytesSinceSnapshot = 0;
      setLastAppliedTermIndex(snapshot.getTermIndex());
      applied = Position.of(snapshot.getTermIndex());
      events.applied(applied, change, new byte[0], machine.image());
    }
  }

  private @Nullable Change begin() throws IOException {
    try {
      return machine.begin(incarnation);
    } catch (VarveException e) {
      lacksBeginning = e;
      throw e;
    }
  }

  /** Whether it has no state that an entry could be applied to. */
  boolean awaitsSnapshot() {
    return awaitsSnapshot;
  }

  /** Why object storage did not give the state before the first entry, if it did not. */
  @Nullable VarveException lacksBeginning() {
    return lacksBeginning;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (awaitsSnapshot) {
      var cause = new IOException("The state before this entry is no longer kept");
      events.failed(cause);
      return CompletableFuture.failedFuture(cause);
    }
    LogEntryProto entry = transaction.getLogEntry();
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    Change change = machine.apply(bytes);

    applied = Position.of(TermIndex.valueOf(entry));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    LogStateMachine.Image image = machine.image();
    events.applied(applied, change, bytes, image);
    bytesSinceSnapshot += bytes.length + ENTRY_OVERHEAD_BYTES;
    long due = Math.max(settings.snapshotEveryBytes(), snapshotBytes / SNAPSHOT_TO_LOG_RATIO);
    boolean scrubs = isScrubDue();
    if ((scrubs || bytesSinceSnapshot >= due * dueShare) && !snapshotting) {
      if (scrubs) {
        scrub = null;
      }
      dueShare = drawShare();
      bytesSinceSnapshot = 0;
      snapshotting = true;
      Position position = applied;
      long erasure = scrubs ? scrubbedFor : 0;
      background.execute(() -> snapshot(position, image, erasure));
    }
    latest = new Latest(applied, image);
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private boolean isScrubDue() {
    if (scrub == null && machine.erasure() > scrubbedFor) {
      scrubbedFor = machine.erasure();
      scrub = new Scrub(raftLog());
    }
    return scrub != null && scrub.isReadyAt(applied.index());
  }

  private RaftLog raftLog() {
    try {
      return getServer().join().getDivision(getGroupId()).getRaftLog();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It begins anew if a later snapshot came first, or the log could not be purged. */
  private void noteScrub(long erasure, @Nullable CompletableFuture<Long> purged) {
    if (purged == null) {
      scrubbedFor = 0;
    } else {
      var _ =
          purged.whenComplete((_, failure) -> {
            if (failure == null) {
              scrubbedThrough = erasure;
            } else {
              scrubbedFor = 0;
            }
          });
    }
  }

  long scrubbedThrough() {
    return scrubbedThrough;
  }

  /** {@code erasure} is the commit of the one that it scrubs the folder for, or 0. */
  private void snapshot(Position position, LogStateMachine.Image image, long erasure) {
    boolean scrubs = erasure != 0;
    try {
      Position previous = snapshotPosition();
      CompletableFuture<Long> purged = null;
      if (publish(position, files.draft(image), scrubs)) {
        // The log since the previous snapshot stays, so that a lagging peer needs no snapshot.
        purged = raftLog().purge((scrubs ? position : previous).index());
      }
      if (scrubs) {
        new LogFolders(settings.folder()).deleteSetAside();
        noteScrub(erasure, purged);
      }
    } catch (IOException | RuntimeException e) {
      if (scrubs) {
        scrubbedFor = 0;
      }
      if (state != LifeCycle.State.CLOSED) {
        LOGGER.warn("Could not write a metadata snapshot, so the log keeps growing", e);
      }
    } finally {
      snapshotting = false;
    }
  }

  /**
   * Writes a new snapshot if the disk has damaged the latest. It waits for no entry, since there
   * may be no quorum until a peer has the snapshot. Call it on the background's thread.
   */
  void mendSnapshot() {
    Latest whole = latest;
    if (whole == null || snapshotting || files.latestIsWhole()) {
      return;
    }
    LOGGER.warn("The metadata snapshot is damaged, and will be written again. Check the disk.");
    try {
      var _ = publish(whole.position(), files.draft(whole.image()), false);
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Could not write a metadata snapshot, so a new replica cannot catch up", e);
    }
  }

  /** Gives way to a snapshot from the leader, for which Ratis swaps the whole folder. */
  private synchronized boolean publish(Position position, MD5Hash checksum, boolean alone)
      throws IOException {
    if (state != LifeCycle.State.RUNNING || position.isBehind(snapshotPosition())) {
      return false;
    }
    snapshotBytes = files.publish(position, checksum, alone);
    LOGGER.info("Wrote a metadata snapshot of {} bytes at {}", snapshotBytes, position);
    return true;
  }

  @Override
  public void notifyLeaderReady() {
    events.elected();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    events.failed(cause);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return files;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  @Override
  public synchronized void close() {
    state = LifeCycle.State.CLOSED;
  }
}
