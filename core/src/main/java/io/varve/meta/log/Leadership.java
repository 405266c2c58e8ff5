package io.varve.meta.log;

import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Dependency;
import io.varve.meta.log.HeardOf.Reach;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's dealings with the {@link Witness}: claiming a term, then recording its entries. */
final class Leadership implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration SWEEP_EVERY = Duration.ofMillis(500);
  private static final Duration COMPARE_EVERY = Duration.ofMillis(250);
  private static final Duration INSPECT_EVERY = Duration.ofSeconds(5);

  /** A mark that takes longer is looked into, which costs a few requests. */
  private static final Duration SLOW = Duration.ofMillis(500);

  /** A mark that takes longer is reported, and a probe gets at least as long. */
  private static final Duration OVERDUE = Duration.ofSeconds(1);

  static final String ON_A_COPY =
      "Its object storage lacks what a leader has written, so it does not lead. Check that the share is mounted, and that the objects setting names no copy.";

  private record Progress(Position position, long commit, LogStateMachine.Image state) {}

  /** From the first try at a mark until it is written. */
  private record Wait(Claim claim, long sinceNanos) {}

  private final Witness witness;
  private final long incarnation;
  private final WitnessGate gate;
  private final HeardOf heardOf;
  private final CopyWatch copies;
  private final FolderSync names;
  private final Path scratch;
  private final Dependency storage;
  private final Runnable onDeposed;
  private final Unwitnessed unwitnessed = new Unwitnessed();
  private final ThreadLoop recorder = new ThreadLoop("meta-witness");
  private final ThreadLoop sweeper = new ThreadLoop("meta-witness-sweep");
  private final ThreadLoop watcher = new ThreadLoop("meta-witness-watch");

  /** The other loops wait for storage, and this one must not. */
  private final ThreadLoop comparer = new ThreadLoop("meta-witness-compare");

  private final AtomicReference<@Nullable Claim> claim = new AtomicReference<>();

  private volatile Progress applied = new Progress(Position.NONE, 0, _ -> {});
  private volatile @Nullable Mark excused;
  private volatile @Nullable Wait waiting;
  private volatile @Nullable String lastFailure;
  private volatile @Nullable String found;
  private boolean retrying;
  private boolean sweepFails;

  /**
   * @param lacksFilesAfter whether storage lacks a file that the log names after a position
   * @param onDeposed hears that a term of ours is over
   */
  Leadership(
      Witness witness,
      long incarnation,
      Path folder,
      FolderSync names,
      WitnessGate gate,
      Dependency storage,
      Predicate<Position> lacksFilesAfter,
      Runnable onDeposed) {
    this.witness = witness;
    this.incarnation = incarnation;
    this.gate = gate;
    this.heardOf = new HeardOf(folder);
    this.copies = new CopyWatch(witness, incarnation, heardOf, lacksFilesAfter);
    this.scratch = folder.resolve("state.draft");
    scratch.toFile().delete(); // An earlier release may have been killed while it wrote one.
    this.names = names;
    this.storage = storage;
    this.onDeposed = onDeposed;
    sweeper.schedule(SWEEP_EVERY, this::sweep);
    watcher.schedule(SWEEP_EVERY, this::noteWitnessed);
    watcher.schedule(SWEEP_EVERY, this::giveWayIfAsked);
    comparer.schedule(COMPARE_EVERY, this::yieldIfCutOff);
  }

  /** Call this once the log is open. */
  void keepInspecting() {
    watcher.schedule(INSPECT_EVERY, this::inspect);
  }

  long incarnation() {
    return incarnation;
  }

  boolean holds(long term) {
    Claim held = claim.get();
    return held != null && held.term() == term;
  }

  boolean mayWin(long term, Position logEnd) {
    Claim held = claim.get();
    return held != null && held.term() == term && held.isBackedBy(logEnd);
  }

  /** What is wrong with this replica's object storage, if anything is. */
  @Nullable String trouble() {
    return isStalled()
        ? "Object storage is failing, so commits wait: "
            + Objects.requireNonNullElse(lastFailure, "it does not answer.")
        : found;
  }

  /** Whether an entry has been waiting too long for its mark. */
  boolean isStalled() {
    return hasWaited(OVERDUE);
  }

  private boolean hasWaited(Duration time) {
    Wait wait = waiting;
    return wait != null
        && wait.claim().equals(claim.get())
        && recorder.nanos() - wait.sinceNanos() > time.toNanos();
  }

  /** See {@link CopyWatch#judge}. */
  CopyWatch.Verdict judge(Chain.End seen, Position logEnd) {
    return copies.judge(seen, logEnd);
  }

  /** See {@link CopyWatch#keyThatOverrules}. */
  String keyThatOverrules(Chain.End end) {
    return copies.keyThatOverrules(end);
  }

  /** How far this replica knows the witness to reach. */
  Reach reach() {
    return heardOf.latest();
  }

  /** Takes a leader's word for that, or its own mark's. */
  void hear(Reach reach) {
    heardOf.raiseTo(reach);
    gate.raiseTo(reach.position());
  }

  /** Lets this replica go on from a damaged mark, since no other can hold more than it does. */
  void excuse(Mark unreadable) {
    excused = unreadable;
  }

  /** Blocks, and is for one thread at a time. */
  boolean claim(long term, Position logEnd, boolean sole) {
    if (!holds(term)) {
      Predicate<Mark> trusted = copies.trust(logEnd);
      Claim taken =
          witness.claim(
              incarnation,
              term,
              logEnd,
              sole,
              last ->
                  last.kind() == Mark.Kind.UNREADABLE ? last.equals(excused) : trusted.test(last));
      if (taken == null) {
        return false;
      }
      claim.set(taken);
      found = null;
    }
    return true;
  }

  /** Gives up the term if it alone can't reach storage. */
  private void yieldIfCutOff() {
    Runnable again = () -> comparer.schedule(COMPARE_EVERY, this::yieldIfCutOff);
    Wait wait = waiting;
    if (wait == null || !hasWaited(SLOW)) {
      again.run();
      return;
    }
    comparer.await(
        storage.isCutOff(OVERDUE, comparer),
        cutOff -> {
          if (cutOff && wait.equals(waiting)) {
            found =
                "It cannot reach object storage, which other replicas can, so it does not lead.";
            giveUp(wait.claim(), "this replica alone is cut off from object storage");
          }
          again.run();
        },
        _ -> again.run());
  }

  /** Records an entry, if it is of our term. Entries applied meanwhile share the next mark. */
  void applied(Position position, long commit, byte[] entry, LogStateMachine.Image state) {
    unwitnessed.add(position, commit, entry, gate.witnessed());
    applied = new Progress(position, commit, state);
    if (holds(position.term())) {
      recorder.execute(this::record);
    }
  }

  private void record() {
    Claim held = claim.get();
    Progress next = applied;
    Position position = next.position();
    if (retrying
        || held == null
        || held.term() != position.term()
        || !gate.witnessed().isBehind(position)) {
      return;
    }
    Wait earlier = waiting;
    if (earlier == null || !earlier.claim().equals(held)) {
      waiting = new Wait(held, recorder.nanos());
    }
    try {
      names.syncIfChanged();
      List<Witnessed.Entry> entries = unwitnessed.between(gate.witnessed(), position);
      boolean recorded =
          held.advance(
              position, next.commit(), held.wayTo(next.commit(), entries, next.state(), scratch));
      waiting = null;
      lastFailure = null;
      if (recorded) {
        found = null;
        hear(new Reach(position, held.lastNumber()));
      } else {
        giveUp(held, "another replica or a restore has taken the witness");
      }
    } catch (VarveException e) {
      if (holds(held.term())) {
        retryLater(e);
      }
    } catch (IOException e) {
      giveUp(held, "its log's folder cannot be synced: " + e);
    }
  }

  private void retryLater(VarveException cause) {
    // Closing interrupts a write, which says nothing of object storage.
    if (lastFailure == null && !Thread.currentThread().isInterrupted()) {
      LOG.error("Commits wait until object storage works again: {}", cause.getMessage());
    }
    lastFailure = cause.getMessage();
    retrying = true;
    recorder.schedule(
        RETRY,
        () -> {
          retrying = false;
          record();
        });
  }

  /** Without its claim a leader sends nothing more, so the others elect one of themselves. */
  private void giveUp(Claim held, String why) {
    if (claim.compareAndSet(held, null)) {
      LOG.warn("Term {} is over: {}", held.term(), why);
      onDeposed.run();
    }
  }

  private void sweep() {
    Claim held = claim.get();
    try {
      if (held != null) {
        held.sweep();
      }
      sweepFails = false;
    } catch (VarveException e) {
      if (!sweepFails && !Thread.currentThread().isInterrupted()) {
        LOG.warn("Old marks pile up, which slows elections down: {}", e.getMessage());
      }
      sweepFails = true;
    }
    sweeper.schedule(SWEEP_EVERY, this::sweep);
  }

  private void noteWitnessed() {
    heardOf.save();
    watcher.schedule(SWEEP_EVERY, this::noteWitnessed);
  }

  /** Apart from sweeping, which may take minutes. */
  private void giveWayIfAsked() {
    Claim held = claim.get();
    try {
      if (held != null) {
        held.giveWayIfAsked();
      }
    } catch (VarveException e) {
      LOG.debug("Could not look for a restore; will try again", e);
    }
    watcher.schedule(SWEEP_EVERY, this::giveWayIfAsked);
  }

  /** A follower needs no storage until an election, which is too late to learn that it has none. */
  private void inspect() {
    try {
      if (!holds(gate.witnessed().term())) {
        found = judge(witness.end(), Position.NONE) != CopyWatch.Verdict.OWN ? ON_A_COPY : null;
      }
    } catch (VarveException e) {
      found = "It cannot reach object storage, so it could not lead: " + e.getMessage();
    }
    watcher.schedule(INSPECT_EVERY, this::inspect);
  }

  @Override
  public void close() {
    List.of(recorder, sweeper, watcher, comparer).forEach(ThreadLoop::close);
    heardOf.save();
  }
}
