package io.varve.writer.live;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.LivePace;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The chunks that one task has published, and the polls that wait for its next.
 *
 * <p>A poll that wants more stays for a while, and is pushed each new chunk as a part.
 *
 * <p>Polls come straight from I/O threads, so that they don't wake the task's loop or wait for it.
 * Replies are built and sent outside the lock.
 */
public final class LiveLog {
  /** How long committed chunks stay, for stores whose timeline lags. */
  public static final Duration HOLD = Duration.ofSeconds(5);

  /** What a store may be pushed before it is heard from again. Large chunks pay for their polls. */
  static final int MAX_PUSHED_BYTES = 1 << 20;

  /** A reply takes no further chunk once it has so much, since a message is bounded. */
  static final int MAX_REPLY_BYTES = 64 << 20;

  private record Call(
      LivePoll poll, long atNanos, Consumer<LiveReply> parts, CompletableFuture<LiveReply> reply) {}

  /** A call that has been given the chunks through {@code seq}. */
  private record Waiter(Call call, long seq, long pushedBytes, long deadline) {}

  private record Committed(long lastSeq, long bytes, long atNanos) {}

  private final Loop loop;
  private final Duration pollHold;
  private final Deque<HeldChunk> chunks = new ArrayDeque<>();
  private final Deque<Committed> committed = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long seq;
  private long freedSeq;
  private long committedBytes;
  private boolean timerSet;
  private boolean closed;

  public LiveLog(Loop loop, Duration pollHold) {
    this.pollHold = pollHold;
    this.loop = loop;
  }

  public CompletableFuture<LiveReply> poll(LivePoll poll, Consumer<LiveReply> parts) {
    Call call = new Call(poll, loop.nanos(), parts, new CompletableFuture<>());
    Waiter waiter = new Waiter(call, poll.afterSeq(), 0, call.atNanos() + pollHold.toNanos());
    if (!park(waiter)) {
      answer(waiter);
    }
    return call.reply();
  }

  private synchronized boolean park(Waiter waiter) {
    if (closed || waiter.seq() < seq) {
      return false;
    }
    waiters.add(waiter);
    setTimer();
    return true;
  }

  /** One timer serves all waiters, because nearly all are answered before their time is up. */
  private synchronized void setTimer() {
    if (!timerSet && !waiters.isEmpty()) {
      timerSet = true;
      loop.schedule(Duration.ofNanos(waiters.getFirst().deadline() - loop.nanos()), this::onTimer);
    }
  }

  private void onTimer() {
    long now = loop.nanos();
    wake(waiter -> waiter.deadline() - now <= 0);
    synchronized (this) {
      timerSet = false;
      setTimer();
    }
  }

  /** Call it on the loop, so that no reply overtakes a part. */
  public void publish(long[] origins, BucketedRows rows) {
    long now = loop.nanos();
    List<Waiter> pushed = new ArrayList<>();
    List<Waiter> answered = new ArrayList<>();
    synchronized (this) {
      HeldChunk chunk = new HeldChunk(++seq, now, origins, rows.ends(), rows.rows());
      chunks.add(chunk);
      for (int left = waiters.size(); left > 0; left--) {
        Waiter waiter = waiters.removeFirst();
        long bytes = waiter.pushedBytes() + chunk.bytesIn(waiter.call().poll().slots());
        if (bytes <= MAX_PUSHED_BYTES && staysOpen(waiter.call(), now)) {
          waiters.add(new Waiter(waiter.call(), seq, bytes, now + pollHold.toNanos()));
          pushed.add(waiter);
        } else {
          answered.add(waiter);
        }
      }
    }
    pushed.forEach(waiter -> waiter.call().parts().accept(newsFor(waiter)));
    answered.forEach(this::answer);
  }

  private boolean staysOpen(Call call, long now) {
    return call.poll().need() != Need.PAUSE
        && now - call.atNanos() < pollHold.toNanos() * LivePace.PUSHED_HOLDS;
  }

  /** Answers the polls that have had parts, so that their stores say how far they are by now. */
  public void endPushes() {
    wake(waiter -> waiter.seq() > waiter.call().poll().afterSeq());
  }

  public synchronized long seq() {
    return seq;
  }

  /** Notes that the chunks up to {@code lastSeq} are in committed segments. */
  public synchronized void markCommitted(long lastSeq, long bytes) {
    committed.add(new Committed(lastSeq, bytes, loop.nanos()));
    committedBytes += bytes;
    for (HeldChunk chunk : chunks) {
      if (chunk.seq() <= lastSeq) {
        chunk.shrink();
      }
    }
  }

  /** Frees the committed chunks that are old, or that don't fit in the spare memory. */
  public synchronized void trim(long spareBytes) {
    long oldest = loop.nanos() - HOLD.toNanos();
    while (!committed.isEmpty()
        && (committedBytes > spareBytes || committed.getFirst().atNanos() - oldest <= 0)) {
      Committed freed = committed.removeFirst();
      committedBytes -= freed.bytes();
      freedSeq = freed.lastSeq();
      while (!chunks.isEmpty() && chunks.getFirst().seq() <= freedSeq) {
        chunks.removeFirst();
      }
    }
  }

  public void close() {
    synchronized (this) {
      closed = true;
      chunks.clear();
    }
    wake(_ -> true);
  }

  private void wake(Predicate<Waiter> due) {
    List<Waiter> woken = new ArrayList<>();
    synchronized (this) {
      waiters.removeIf(waiter -> due.test(waiter) && woken.add(waiter));
    }
    woken.forEach(this::answer);
  }

  private void answer(Waiter waiter) {
    try {
      waiter.call().reply().complete(newsFor(waiter));
    } catch (VarveException ended) {
      waiter.call().reply().completeExceptionally(ended);
    }
  }

  private LiveReply newsFor(Waiter waiter) {
    LivePoll poll = waiter.call().poll();
    Deque<HeldChunk> news = new ArrayDeque<>();
    long latest;
    long freed;
    synchronized (this) {
      if (closed) {
        throw notHere(poll.task());
      }
      chunks.reversed().stream().takeWhile(each -> each.seq() > waiter.seq()).forEach(news::push);
      latest = seq;
      freed = freedSeq;
    }
    List<LiveChunk> selected = new ArrayList<>();
    for (long bytes = 0; !news.isEmpty() && bytes < MAX_REPLY_BYTES; ) {
      HeldChunk chunk = news.pop();
      bytes += chunk.bytesIn(Slots.ALL);
      selected.add(chunk.select(poll.keyColumn(), poll.slots()));
    }
    return new LiveReply(waiter.seq(), latest - news.size(), !news.isEmpty(), freed, selected);
  }

  public static VarveException notHere(long task) {
    return new VarveException(ErrorCode.NOT_FOUND, "Task " + task + " does not run on this writer");
  }
}
