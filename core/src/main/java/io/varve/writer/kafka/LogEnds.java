package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.base.Pools;
import io.varve.timeline.StreamSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Tells where a task's partitions end, as of a moment after the question. A busy task's next fetch
 * from the leader brings that for nothing. Otherwise it is asked on a thread and connections of its
 * own.
 */
final class LogEnds implements AutoCloseable {
  /** A question may wait for two fetches, which is too long if each is held longer than this. */
  private static final Duration MAX_CHUNK_PERIOD = Duration.ofMillis(200);

  private static final Duration MAX_WAIT = Duration.ofMillis(400);

  private record Question(
      Collection<Integer> partitions, long atNanos, CompletableFuture<Map<Integer, Long>> answer) {}

  private final StreamSpec spec;

  /** A task that has heard from no broker for this long may have paused. */
  private final Duration busyFor;

  private final ExecutorService thread;
  private final List<Question> waiting = new ArrayList<>();
  private final Map<Integer, Long> heard = new ConcurrentHashMap<>();
  private long busyUntilNanos = Clock.SYSTEM.nanos();
  private int busyPartitions;
  private boolean closed;

  /** Belongs to the thread. */
  private @Nullable KafkaLink link;

  LogEnds(StreamSpec spec, Duration chunkPeriod) {
    this.spec = spec;
    busyFor = chunkPeriod.compareTo(MAX_CHUNK_PERIOD) > 0 ? Duration.ZERO : MAX_CHUNK_PERIOD;
    thread = Pools.fixed("log-ends", 1);
  }

  synchronized CompletableFuture<Map<Integer, Long>> ask(Collection<Integer> partitions) {
    Question question = new Question(partitions, Clock.SYSTEM.nanos(), new CompletableFuture<>());
    if (question.atNanos() - busyUntilNanos < 0 && partitions.size() == busyPartitions) {
      waiting.add(question);
    } else if (!closed) {
      thread.execute(() -> askBrokers(question));
    }
    return question.answer();
  }

  /**
   * Answers from what fetches have brought.
   *
   * @param busy whether more fetches will be answered soon
   */
  void hear(List<PartitionCursor> cursors, boolean busy) {
    for (PartitionCursor cursor : cursors) {
      if (cursor.highWatermark() >= 0) {
        heard.put(cursor.partition(), cursor.highWatermark());
      }
    }
    for (Question question :
        takeAnswerable(cursors, busy && cursors.stream().allMatch(PartitionCursor::readsLeader))) {
      Map<Integer, Long> ends = new HashMap<>();
      cursors.forEach(cursor -> ends.put(cursor.partition(), cursor.highWatermark()));
      question.answer().complete(ends);
    }
  }

  /** What the latest fetches have brought, however long ago. */
  Map<Integer, Long> heard() {
    return Collections.unmodifiableMap(heard);
  }

  private synchronized List<Question> takeAnswerable(List<PartitionCursor> cursors, boolean busy) {
    long now = Clock.SYSTEM.nanos();
    busyUntilNanos = busy ? now + busyFor.toNanos() : now;
    busyPartitions = cursors.size();
    List<Question> answerable = new ArrayList<>();
    while (!waiting.isEmpty()) {
      Question first = waiting.getFirst();
      if (cursors.stream()
          .allMatch(cursor -> cursor.readsLeader() && cursor.knowsEndSince(first.atNanos()))) {
        answerable.add(first);
      } else if (busy && now - first.atNanos() < MAX_WAIT.toNanos()) {
        break;
      } else if (!closed) {
        thread.execute(() -> askBrokers(first));
      }
      waiting.removeFirst();
    }
    return answerable;
  }

  private void askBrokers(Question question) {
    if (question.answer().isDone()) {
      return;
    }
    try {
      if (link == null) {
        link = new KafkaLink(spec);
      }
      link.doubtLeaders();
      question.answer().complete(new TopicWatch(link).ends(question.partitions()));
    } catch (RuntimeException _) {
      // The task's own reads report what is wrong.
      disconnect();
      question.answer().complete(Map.of());
    }
  }

  private void disconnect() {
    try (KafkaLink _ = link) {
      link = null;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    thread.execute(this::disconnect);
    thread.shutdown();
  }
}
