package io.varve.store;

import io.varve.base.Loop;
import io.varve.cluster.LiveApi;
import io.varve.cluster.LiveApi.LivePoll;
import io.varve.cluster.LiveApi.LiveReply;
import io.varve.rpc.Rpc;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Copies one task's live rows into a tail, and knows how far that copy can be trusted. */
final class TaskMirror {
  /** After this long without word from a writer, answers are marked partial. */
  private static final Duration SILENCE = Duration.ofSeconds(1);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(50);

  /** What the mirrors of one table share. {@code onHeard} runs after each answer of a writer. */
  record Target(Loop loop, Rpc rpc, Tail tail, Share share, Runnable onHeard) {}

  private final Target target;
  private final long task;
  private @Nullable String address;
  private long seq = LiveApi.FROM_START;
  private long heldFromCommit;
  private long caughtUpAt = LiveReply.BEHIND;
  private long heardAtNanos;
  private boolean mayHaveRows;
  private boolean stopped;

  TaskMirror(Target target, long task) {
    this.target = target;
    this.task = task;
  }

  void start(String writerAddress) {
    if (address == null) {
      address = writerAddress;
      poll();
    }
  }

  void stop() {
    stopped = true;
  }

  /** Notes that there are rows to miss: the task has a pending segment, or its predecessor had. */
  void expectRows() {
    if (!heard() && !mayHaveRows) {
      mayHaveRows = true;
      heardAtNanos = target.loop.nanos();
    }
  }

  /** Whether it began to expect rows after the given time, and has no answer yet. */
  boolean firstAnswerDueSince(long nanos) {
    return !heard() && mayHaveRows && heardAtNanos > nanos;
  }

  /** Whether the writer still had all of a snapshot's pending origins when it was asked. */
  boolean covers(long commit) {
    return commit >= heldFromCommit;
  }

  long seq() {
    return Math.max(0, seq);
  }

  /** The time until which answers at a commit are known to hold this task's live rows. */
  long wholeUntilNanos(long commit) {
    if (!heard()) {
      return mayHaveRows ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return commit >= caughtUpAt && covers(commit)
        ? heardAtNanos + SILENCE.toNanos()
        : Long.MIN_VALUE;
  }

  private boolean heard() {
    return seq != LiveApi.FROM_START;
  }

  private void poll() {
    if (stopped || address == null) {
      return;
    }
    Loop loop = target.loop;
    if (target.tail.full()) {
      loop.schedule(RETRY, this::poll);
      return;
    }
    long askedAt = loop.nanos();
    LivePoll poll = new LivePoll(task, seq, target.share.keyColumn(), target.share.slots());
    loop.await(
        target.rpc.call(address, LiveApi.POLL, poll, POLL_TIMEOUT),
        reply -> receive(reply, askedAt),
        _ -> loop.schedule(RETRY, this::poll));
  }

  private void receive(LiveReply reply, long askedAt) {
    if (stopped) {
      return;
    }
    if (reply.gap()) {
      heldFromCommit = reply.heldFromCommit();
    }
    reply.chunks().forEach(chunk -> target.tail.addChunk(task, chunk));
    seq = reply.seq();
    caughtUpAt = reply.caughtUpAt();
    // A slow answer may have waited in a buffer while this process was paused.
    long now = target.loop.nanos();
    heardAtNanos = now - askedAt < SILENCE.toNanos() ? now : askedAt;
    target.onHeard.run();
    poll();
  }
}
