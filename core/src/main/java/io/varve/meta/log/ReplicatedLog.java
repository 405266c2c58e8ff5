package io.varve.meta.log;

import io.varve.base.ErrorCode;
import io.varve.base.Pools;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.meta.log.CopyWatch.Verdict;
import io.varve.rpc.Method;
import io.varve.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the log. It keeps a {@link Replica} running on the current incarnation,
 * starts over from its peers when its own folder is of no use, and says why if it can't.
 */
public final class ReplicatedLog implements Log, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration REOPEN_AFTER = Duration.ofSeconds(2);
  private static final Duration ASK_PEER = Duration.ofSeconds(1);

  private static final Duration ASK_PEER_OF_STORAGE = Duration.ofSeconds(5);
  private static final Duration APPLY_POLL = Duration.ofMillis(20);

  private interface Handler<Q, R> {
    R handle(Replica replica, Q request) throws IOException;
  }

  private final LogSettings settings;
  private final LogFolders folders;
  private final Witness witness;
  private final Peers peers;
  private final ThreadLoop loop = new ThreadLoop("meta-log");
  private final ExecutorService handlers = Pools.growing("meta-raft");

  private final CompletableFuture<String> onACopy = new CompletableFuture<>();

  private volatile @Nullable Replica replica;
  private volatile @Nullable String problem;
  private volatile @Nullable String stoppedFor;

  /** Whether the folder was last found damaged, or another set of replicas'. */
  private volatile boolean unusable;

  private long openAfterNanos = loop.nanos();
  private boolean closed;

  public ReplicatedLog(LogSettings settings, Witness witness, Peers peers) {
    this.settings = settings;
    this.folders = new LogFolders(settings.folder());
    this.witness = witness;
    this.peers = peers;
  }

  /** Returns at once, and loads the log in the background. */
  public void start(LogStateMachine machine, RpcServer server) {
    serve(server, RaftApi.APPEND, Replica::receive);
    serve(server, RaftApi.VOTE, Replica::vote);
    serve(server, RaftApi.SNAPSHOT, (open, chunk) -> open.server().installSnapshot(chunk));
    server.serve(RaftApi.HOLDS, mark -> CompletableFuture.supplyAsync(() -> holds(mark), handlers));
    server.serve(
        RaftApi.ENDS_AT, number -> CompletableFuture.supplyAsync(() -> endsAt(number), handlers));
    var storage = new WitnessStorage(witness, settings, peers);
    server.serve(RaftApi.PROBE, nothing -> storage.tryHere().thenApply(_ -> nothing));
    loop.execute(() -> tick(machine));
  }

  @Override
  public @Nullable Reign reign() {
    Replica open = replica;
    long term = open == null ? 0 : open.leadingTerm();
    return open != null && term > 0 && open.hasRevealed(term)
        ? new Reign(open.incarnation(), term)
        : null;
  }

  @Override
  public OptionalLong confirmedAtNanos() {
    Replica open = replica;
    Reign reign = reign();
    return open == null || reign == null
        ? OptionalLong.empty()
        : open.confirmedAtNanos(reign.term());
  }

  /** The commit of the latest erasure that this run has rid its folder of, or 0. */
  public long scrubbedThrough() {
    Replica open = replica;
    return open == null ? 0 : open.scrubbedThrough();
  }

  @Override
  public boolean startsFromASnapshot() {
    Replica open = replica;
    return open != null && open.startsFromASnapshot();
  }

  @Override
  public CompletableFuture<?> append(byte[] entry) {
    Replica open = replica;
    try {
      if (open == null || open.leadingTerm() == 0) {
        throw new IOException(settings.name() + " does not lead");
      }
      return open.append(entry);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.NO_QUORUM, String.valueOf(e.getMessage()), e));
    }
  }

  /** Takes this replica out of the log until its process ends. Any thread may call it. */
  public void stop(String why) {
    stoppedFor = why;
  }

  /**
   * Runs an action if the log, as it is opened, proves to be ahead of object storage. It is given
   * the key at which an empty object lets the log go on all the same.
   */
  public void ifOnACopy(Consumer<String> action) {
    var _ = onACopy.thenAccept(action);
  }

  /** Whether the folder holds a log from an earlier run. */
  public boolean existsOnDisk() throws IOException {
    return folders.incarnations().length > 0;
  }

  /** Whether this replica leads or hears from a leader. */
  public boolean isInQuorum() {
    Replica open = replica;
    return reign() != null || (open != null && open.followsALeader());
  }

  /** What keeps this replica from its job and what an operator can do, if anything does. */
  public @Nullable String problem() {
    return problem;
  }

  /**
   * Reveals as much as this replica's log holds of what was acknowledged, leader or no leader.
   *
   * @return the last acknowledged commit, or empty if the witness or the log is out of reach
   */
  public CompletableFuture<OptionalLong> settle() {
    CompletableFuture<OptionalLong> settled = new CompletableFuture<>();
    loop.execute(() -> {
      Replica open = replica;
      try {
        Chain.End end = witness.end();
        Mark mark = end.mark();
        if (open != null && open.incarnation() == mark.incarnation()) {
          open.catchUpTo(mark.position());
          boolean last = mark.kind() != Mark.Kind.UNREADABLE && open.judge(end) == Verdict.OWN;
          OptionalLong commit = last ? OptionalLong.of(mark.commit()) : OptionalLong.empty();
          whenApplied(open, () -> settled.complete(commit));
          return;
        }
      } catch (RuntimeException e) {
        LOG.debug("Could not catch up with the witness", e);
      }
      settled.complete(OptionalLong.empty());
    });
    return settled;
  }

  private boolean holds(Mark mark) {
    return !unusable
        && handle((open, last) -> last.isHeldBy(open.incarnation(), open.logEnd()), mark);
  }

  private boolean endsAt(long number) {
    Chain.End end = witness.end();
    return end.number() == number
        && (unusable || handle((open, seen) -> open.judge(seen) != Verdict.COPY, end));
  }

  private void whenApplied(Replica open, Runnable then) {
    if (open.isBroken() || open.hasAppliedAllCommitted()) {
      then.run();
    } else {
      loop.schedule(APPLY_POLL, () -> whenApplied(open, then));
    }
  }

  private void tick(LogStateMachine machine) {
    attend(machine);
    loop.schedule(TICK, () -> tick(machine));
  }

  private synchronized void attend(LogStateMachine machine) {
    try {
      if (closed) {
        return;
      }
      Replica open = replica;
      if (stoppedFor != null) {
        report(stoppedFor);
        if (open != null) {
          shut(open);
        }
      } else if (open != null) {
        report(supervise(open));
      } else if (loop.nanos() - openAfterNanos >= 0) {
        openAfterNanos = loop.nanos() + REOPEN_AFTER.toNanos();
        report(open(machine));
      }
    } catch (IOException | RuntimeException e) {
      report("Its disk or object storage is failing: " + VarveException.of(e).getMessage());
    }
  }

  private void report(@Nullable String found) {
    if (found != null && !found.equals(problem)) {
      LOG.warn("{}: {}", settings.name(), found);
    }
    problem = found;
  }

  private @Nullable String open(LogStateMachine machine) throws IOException {
    Chain.End end = witness.end();
    Mark mark = end.mark();
    long incarnation = mark.incarnation();
    for (long local : folders.incarnations()) {
      if (local > incarnation) {
        return mark.kind() == Mark.Kind.UNREADABLE
            ? "The mark that began its log is damaged. Run `bin/varve restore` again."
            : "Its log is newer than object storage's metadata. Check the objects setting.";
      } else if (local < incarnation || folders.hasAnotherHistoryThan(mark)) {
        LOG.warn("Metadata was restored. The old log is in {}", folders.setAside(local));
      }
    }
    folders.mendEmptyVote(incarnation, mark.leaderTerm());
    Runnable onChange = () -> loop.execute(() -> attend(machine));
    Replica opened =
        new Replica(
            settings, incarnation, folders.of(incarnation), machine, witness, peers, onChange);
    try {
      opened.start();
    } catch (IOException | RuntimeException e) {
      opened.close();
      VarveException storage = opened.lacksBeginning();
      if (storage != null) {
        return withoutBeginning(storage);
      }
      unusable = stoppedFor == null;
      return stoppedFor != null
          ? stoppedFor
          : giveUpFolder(mark, VarveException.of(e).getMessage(), opened.predatesAnErasure());
    }
    if (!opened.members().equals(settings.replicas())) {
      String members = opened.members().toString();
      opened.close();
      unusable = true;
      return "Its log belongs to replicas %s, but it is configured with %s. Use those names, or run `bin/varve restore` to start over from a backup with the new ones."
          .formatted(members, settings.replicas());
    }
    folders.noteBeginning(mark);
    opened.catchUpTo(mark.position());
    unusable = false;
    replica = opened;
    if (opened.judge(end) == Verdict.COPY) {
      onACopy.complete(opened.keyThatOverrules(end));
    }
    return null;
  }

  /** The folder is not at fault, and an empty one would need the same object. */
  private String withoutBeginning(VarveException cause) {
    if (cause.code() != ErrorCode.DAMAGED) {
      throw cause;
    }
    unusable = true;
    return "It needs the state that its log starts from, but %s. Put a good copy back, or start every replica again and run `bin/varve restore`."
        .formatted(cause.getMessage());
  }

  /** Starts over on an empty folder, but only while a peer has all that was acknowledged. */
  private @Nullable String giveUpFolder(Mark mark, String damage, boolean erases)
      throws IOException {
    List<Optional<Boolean>> answers = whoHolds(mark);
    if (!answers.contains(Optional.of(true))) {
      return "Its log can't be read (%s), and no running replica holds the commits up to %d. %s"
          .formatted(damage, mark.commit(), advice(answers));
    }
    startOver(mark.incarnation(), damage);
    if (erases) {
      folders.deleteSetAside();
    }
    return null;
  }

  private void startOver(long incarnation, String reason) throws IOException {
    LOG.warn(
        "Moved the log to {}, and will fetch it from the leader: {}",
        folders.setAside(incarnation),
        reason);
    openAfterNanos = loop.nanos();
  }

  private @Nullable String supervise(Replica open) throws IOException {
    if (open.hasDiverged()) {
      shut(open);
      startOver(open.incarnation(), "it holds an unacknowledged entry that the cluster dropped");
      return null;
    } else if (open.isBroken() || open.hasGivenUpElecting()) {
      shut(open);
      return "Its log failed, and will be opened again. Check its disk.";
    } else if (open.hasStuckDisk()) {
      return "Its disk is stuck or much slower than the others, so it does not lead.";
    }
    open.claimIfSole();
    if (open.leadingTerm() > 0) {
      if (!open.awaitsStorage() && reign() == null) {
        open.beginReign();
      }
      return open.trouble();
    }
    return open.followsALeader() ? open.trouble() : consultWitness(open);
  }

  private @Nullable String consultWitness(Replica open) throws IOException {
    Chain.End end = witness.end();
    Mark mark = end.mark();
    if (mark.incarnation() != open.incarnation()) {
      shut(open);
      return null;
    }
    open.catchUpTo(mark.position());
    if (mark.kind() == Mark.Kind.SEAL) {
      return "Object storage is sealed, since its standby is being promoted or has been, or a restore was cut short. To go on here all the same, run `bin/varve restore`.";
    }
    if (!mark.isHeldBy(open.incarnation(), open.logEnd())) {
      return whatToDoBehind(mark);
    }
    return switch (open.judge(end)) {
      case OWN -> mark.kind() == Mark.Kind.UNREADABLE ? passOver(open, mark) : null;
      case LACKS_ONE_MARK -> noteLossAfter(end);
      case COPY -> Leadership.ON_A_COPY;
    };
  }

  /** Another replica may know of more that is missing, so each has its say. */
  private @Nullable String noteLossAfter(Chain.End end) {
    List<Optional<Boolean>> answers = askAll(RaftApi.ENDS_AT, end.number(), ASK_PEER_OF_STORAGE);
    if (answers.contains(Optional.empty())) {
      return needsEveryReplica("missing", answers);
    }
    if (answers.contains(Optional.of(false))) {
      return witness.end().equals(end) ? Leadership.ON_A_COPY : null;
    }
    LOG.warn("{} is missing, and the longest log goes on", Chain.key(end.number() + 1));
    witness.noteLossAfter(end);
    return null;
  }

  private static String needsEveryReplica(String fault, List<Optional<Boolean>> answers) {
    return "The last mark in object storage is %s, so it takes every replica to go on. %s"
        .formatted(fault, advice(answers));
  }

  /** Whatever a damaged mark recorded is in the longest log, so only that one's replica goes on. */
  private @Nullable String passOver(Replica open, Mark unreadable) {
    Position end = open.logEnd();
    Mark further = unreadable.advancedTo(new Position(end.term(), end.index() + 1), 0);
    List<Optional<Boolean>> answers = whoHolds(further);
    if (answers.contains(Optional.empty())) {
      return needsEveryReplica("damaged", answers);
    }
    if (!answers.contains(Optional.of(true))) {
      open.excuse(unreadable);
    }
    return null;
  }

  /**
   * Being behind is an everyday matter. Only every replica's word makes it a case for a restore.
   */
  private @Nullable String whatToDoBehind(Mark mark) {
    List<Optional<Boolean>> answers = whoHolds(mark);
    if (answers.contains(Optional.of(true))) {
      return null;
    }
    return "Its log lacks acknowledged commits, so it can't lead. " + advice(answers);
  }

  private static String advice(List<Optional<Boolean>> answers) {
    return answers.contains(Optional.empty())
        ? "Start the replicas that do not answer, on empty disks if theirs are gone."
        : "No replica has them, so run `bin/varve restore`.";
  }

  private List<Optional<Boolean>> whoHolds(Mark mark) {
    return askAll(RaftApi.HOLDS, mark, ASK_PEER);
  }

  /** What each replica says, if it answers. */
  private <Q> List<Optional<Boolean>> askAll(Method<Q, Boolean> method, Q request, Duration limit) {
    return settings.replicas().stream()
        .map(name -> peers.call(name, method, request, limit).thenApply(Optional::of))
        .toList()
        .stream()
        .map(answer -> answer.exceptionally(_ -> Optional.empty()).join())
        .toList();
  }

  private void shut(Replica open) throws IOException {
    replica = null;
    open.close();
  }

  private <Q, R> void serve(RpcServer server, Method<Q, R> method, Handler<Q, R> handler) {
    server.serve(
        method, request -> CompletableFuture.supplyAsync(() -> handle(handler, request), handlers));
  }

  private <Q, R> R handle(Handler<Q, R> handler, Q request) {
    Replica open = replica;
    try {
      if (open == null) {
        throw new IOException(Objects.requireNonNullElse(problem, "It is loading its log"));
      }
      return handler.handle(open, request);
    } catch (IOException | RuntimeException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, settings.name() + ": " + e.getMessage(), e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    Replica open = replica;
    try (loop) {
      if (open != null) {
        shut(open);
      }
    } catch (IOException e) {
      LOG.warn("Could not close the metadata log", e);
    }
    handlers.shutdownNow();
  }
}
