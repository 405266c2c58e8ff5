package io.varve.store.replica;

import io.varve.base.Loop;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.LivePace;
import io.varve.store.tail.Tail;
import io.varve.timeline.TaskCut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies one task's chunks into a tail, and knows which of them have come.
 *
 * <p>Pushed chunks wait in a queue until an epoch wants them, so that the loop wakes once for all
 * tasks.
 *
 * <p>It rests while the task has no live rows, until a cut names a chunk that it lacks. Otherwise
 * an idle cluster would spend its time on a poll for each store and task.
 */
final class TaskMirror {
  private static final Duration RETRY = Duration.ofMillis(50);

  /** After a pause of the store's own, what a writer said meanwhile is read within this. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(100);

  /**
   * What the mirrors of one table share.
   *
   * @param published the commit of the table's latest image
   * @param resumptions a poll that a full tail held back brings seconds of rows, so few may be out
   * @param onGapFilled runs when chunks have come that the latest image should have had
   */
  record Target(
      ReplicaContext context,
      Tail tail,
      Supplier<FollowedShards> share,
      LongSupplier published,
      Semaphore resumptions,
      Runnable onGapFilled) {
    Target(
        ReplicaContext context,
        Tail tail,
        Supplier<FollowedShards> share,
        LongSupplier published,
        Runnable onGapFilled) {
      this(context, tail, share, published, new Semaphore(4), onGapFilled);
    }

    Loop loop() {
      return context.env().loop();
    }

    LivePace pace() {
      return context.env().pace();
    }
  }

  private enum State {
    /** It has not been told where the task runs. */
    UNSTARTED,
    RESTING,
    /** A poll is out. */
    ASKING,
    /** Polls fail, or one is overdue. Nothing waits for the task until it answers again. */
    IGNORED,
    /** The tail has no room for what a poll would bring. */
    HELD_BACK,
    STOPPED
  }

  /**
   * {@code afterPolls} had been sent when it began, and no chunk after {@code chunk} can end it.
   */
  private record Wait(
      BooleanSupplier over, long afterPolls, long chunk, CompletableFuture<Void> ended) {}

  private final Target target;
  private final long task;
  private final ChunkRuns received = new ChunkRuns();
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final List<Wait> waits = new ArrayList<>();
  private State state = State.UNSTARTED;
  private String address = "";
  private long seq = LiveApi.FROM_START;

  /** The last chunk of the latest cut that it has been told of. */
  private long wanted;

  /** The cut of the latest image. */
  private @Nullable TaskCut shown;

  private final Queue<LiveReply> pushed = new ConcurrentLinkedQueue<>();

  /** Whether a pushed chunk must wake the loop. */
  private volatile boolean eager;

  private boolean hasBacklog;
  private long polls;

  /** Counts what shows that the writer is at work: each poll that goes out, and each part. */
  private long signsOfLife;

  private long askedAtNanos;

  /** When a part last came, or the first poll since the last reply went out. */
  private volatile long quietSinceNanos;

  TaskMirror(Target target, long task) {
    this.target = target;
    this.task = task;
  }

  void start(String writerAddress) {
    if (state == State.UNSTARTED) {
      address = writerAddress;
      state = State.RESTING;
      if (wanted > 0) {
        poll();
      } else {
        // Or a stream's first rows would wait for the handshakes of every store with every writer.
        target.context.env().rpc().connect(address, LiveApi.POLL);
        started.complete(null);
      }
    }
  }

  /** Ends once its first poll has, which brings all that the writer still holds. */
  CompletableFuture<Void> started() {
    return started;
  }

  void stop() {
    state = State.STOPPED;
    started.complete(null);
    endWaits(_ -> true);
  }

  /** Notes that an epoch will need the chunks up to this one. */
  void want(long chunk) {
    wanted = Math.max(wanted, chunk);
    takePushed();
    if (state == State.RESTING && !passed(chunk)) {
      poll();
    }
  }

  /** Whether each chunk up to this one has come, or never will. */
  boolean passed(long chunk) {
    return chunk <= Math.max(0, seq);
  }

  /** Whether it has no first answer yet, and that is on its way or has live rows to bring. */
  boolean lacksBacklog(TaskCut cut) {
    return !hasBacklog && cut.chunk() > 0 && (cut.hasLiveRows() || !started.isDone());
  }

  /** The last chunk of a cut up to which no live row is missing. */
  long reach(TaskCut cut) {
    return Math.min(cut.chunk(), received.endOfRunAfter(cut.committed()));
  }

  /** The same, for a cut that is being published. No earlier one is asked about afterwards. */
  long show(TaskCut cut) {
    shown = cut;
    received.forgetBefore(cut.committed());
    return reach(cut);
  }

  /** Whether the latest image lacks chunks, and their writer has fallen silent. */
  boolean missesWriter() {
    return state == State.IGNORED
        && shown != null
        && reach(shown) < shown.chunk()
        && !untilSilent().isPositive();
  }

  /** Spares the rows that are pushed to a silent writer the wait that would find that out. */
  void reportSilence() {
    if ((state == State.ASKING || state == State.IGNORED) && !untilSilent().isPositive()) {
      target.context.packs().noteSilent(address);
    }
  }

  private Duration untilSilent() {
    return target.pace().silence().minusNanos(target.loop().nanos() - quietSinceNanos);
  }

  /** Whether an answer of the writer should be on its way. */
  boolean answerComing() {
    return state == State.ASKING;
  }

  /**
   * While {@link #answerComing}, waits for chunks that the writer has already published. It ends
   * when they have come, or when it is clear that they will not come soon.
   */
  CompletableFuture<Void> await(BooleanSupplier haveCome) {
    Wait wait = new Wait(haveCome, polls, wanted, new CompletableFuture<>());
    waits.add(wait);
    if (waits.size() == 1) {
      watchPoll();
    }
    takePushed();
    return wait.ended;
  }

  /** A cut may name a chunk long after its writer fell silent, as when the leader was lost too. */
  private void watchPoll() {
    long watched = signsOfLife;
    Runnable look =
        () -> {
          if (signsOfLife == watched && state == State.ASKING) {
            giveUp();
          }
        };
    long wait =
        Math.clamp(
            untilSilent().toNanos(), LEAST_WAIT.toNanos(), target.pace().overdue().toNanos());
    target.loop().schedule(Duration.ofNanos(wait), look);
  }

  private void giveUp() {
    state = State.IGNORED;
    endWaits(_ -> true);
  }

  private void endWaits(Predicate<Wait> over) {
    if (!waits.isEmpty()) {
      List<Wait> ending = waits.stream().filter(over).toList();
      waits.removeAll(ending);
      ending.forEach(wait -> wait.ended.complete(null));
    }
  }

  private void poll() {
    if (state == State.STOPPED) {
      return;
    }
    boolean resumes = state == State.HELD_BACK;
    if (target.tail.full() || (resumes && !target.resumptions.tryAcquire())) {
      holdBack();
      return;
    }
    polls++;
    signsOfLife++;
    long asked = seq;
    if (state != State.IGNORED) {
      state = State.ASKING;
      quietSinceNanos = target.loop().nanos();
    }
    boolean strained = target.tail.strained() || target.context.awaitsMerges();
    LiveApi.Need need = strained ? LiveApi.Need.PAUSE : LiveApi.Need.MORE;
    // A writer paces itself by the last poll, so that must leave it nothing to wait for.
    boolean mayBeLast = need != LiveApi.Need.PAUSE && shown != null && shown.committed() == seq;
    int permits = resumes ? 1 : 0;
    target
        .loop()
        .await(
            send(need),
            reply -> {
              target.resumptions.release(permits);
              receive(reply, mayBeLast && reply.seq() == asked);
              started.complete(null);
            },
            _ -> {
              target.resumptions.release(permits);
              retry();
              started.complete(null);
            });
  }

  private void holdBack() {
    state = State.HELD_BACK;
    if (target.loop().nanos() - askedAtNanos >= target.pace().overdue().toNanos()) {
      // A writer does not wait for a store that it has stopped hearing from.
      var _ = send(LiveApi.Need.ROOM);
    }
    target.loop().schedule(RETRY, this::poll);
  }

  private void retry() {
    if (state != State.STOPPED) {
      giveUp();
      target.loop().schedule(RETRY, this::poll);
    }
  }

  private CompletableFuture<LiveReply> send(LiveApi.Need need) {
    askedAtNanos = target.loop().nanos();
    FollowedShards share = target.share.get();
    long published = target.published.getAsLong();
    var poll = new LivePoll(task, seq, share.keyColumn(), share.slots(), need, published);
    return target
        .context
        .env()
        .rpc()
        .call(address, LiveApi.POLL, poll, target.pace().pollTimeout(), this::hearPart);
  }

  /** On an I/O thread. */
  private void hearPart(LiveReply part) {
    quietSinceNanos = target.loop().nanos();
    pushed.add(part);
    if (eager) {
      target.loop().execute(this::takePushed);
    }
  }

  private void takePushed() {
    eager = true;
    long before = seq;
    for (LiveReply part; (part = pushed.poll()) != null && state != State.STOPPED; ) {
      take(part);
    }
    if (seq > before) {
      signsOfLife++;
      state = state == State.IGNORED ? State.ASKING : state;
      endWaits(wait -> passed(wait.chunk) || wait.over.getAsBoolean());
      if (!waits.isEmpty()) {
        watchPoll();
      }
    }
    eager = !passed(wanted) || !waits.isEmpty();
  }

  /** It takes nothing, and says so, if a part before this one is missing. */
  private boolean take(LiveReply reply) {
    if (reply.after() > seq) {
      return false;
    }
    for (LiveChunk chunk : reply.chunks()) {
      if (chunk.seq() > seq) {
        target.tail.addChunk(task, chunk);
        target.context.intake().count(chunk, target.share.get().keyColumn());
      }
    }
    if (shown != null && !passed(shown.chunk())) {
      target.onGapFilled.run();
    }
    if (reply.seq() > seq) {
      received.add(Math.max(seq, reply.freed()), reply.seq());
      seq = reply.seq();
    }
    return true;
  }

  private void receive(LiveReply reply, boolean mayBeLast) {
    takePushed();
    if (state == State.STOPPED) {
      return;
    }
    boolean level = take(reply) && !reply.more();
    hasBacklog |= level;
    state = State.RESTING;
    long answered = level ? polls : 0;
    if (!mayBeLast || !passed(wanted)) {
      poll();
    }
    endWaits(wait -> !answerComing() || wait.afterPolls < answered || wait.over.getAsBoolean());
    if (!waits.isEmpty()) {
      watchPoll();
    }
  }
}
