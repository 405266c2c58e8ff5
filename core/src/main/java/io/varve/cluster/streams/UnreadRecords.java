package io.varve.cluster.streams;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.TopicEnds;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.metadata.MetaApi.StreamName;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Arrival;
import io.varve.timeline.Node;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Waits until streams have committed all that Kafka has acknowledged by now, for requests that need
 * all rows. That goal stays fixed, so later records and transactions prolong no wait.
 */
public final class UnreadRecords {
  /** A stream that commits nothing for this long is not just moving to another writer. */
  private static final Duration STANDSTILL = Duration.ofSeconds(6);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(25);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final Duration FLUSH_EVERY = Duration.ofSeconds(1);

  /** Most cuts are found sooner, and cost the tasks no pause. */
  private static final Duration PAUSE_AFTER = Duration.ofMillis(250);

  private static final int STREAMS_AT_ONCE = 16;

  /**
   * A stream that did not catch up.
   *
   * @param why a sentence or more, which names it
   * @param stalled whether it is not being read, as opposed to being slow
   */
  public record Behind(String why, boolean stalled) {}

  private final MetaClient meta;
  private final RoleCalls writers;
  private final Protocols protocols;
  private final Clock clock = Clock.SYSTEM;

  public UnreadRecords(MetaClient meta, Rpc rpc, Protocols protocols) {
    this.protocols = protocols;
    this.meta = meta;
    this.writers = new RoleCalls(Node.WRITER, meta.feed(), rpc);
  }

  /** Awaits every stream of some tables, and gives one that stays behind, if any does. */
  public CompletableFuture<Optional<Behind>> awaitAll(List<TableView> tables) {
    return await(tables, LONGEST_WAIT, 0);
  }

  /** The same for a backfill, whose arrival learns the goal, so that later records are kept. */
  public CompletableFuture<Optional<Behind>> awaitFor(long arrival, TableView table) {
    if (arrival != 0) {
      // The streams that wait for their turn must be cut now all the same.
      tellEnds(arrival, table, table.streams().stream().skip(STREAMS_AT_ONCE).toList());
    }
    return await(List.of(table), LONGEST_WAIT, arrival);
  }

  /** For a backfill of version 5 that waits for no stream, and so not for this either. */
  public void tellEnds(long arrival, TableView table) {
    tellEnds(arrival, table, table.streams().stream().toList());
  }

  private void tellEnds(long arrival, TableView table, List<StreamView> streams) {
    for (StreamView stream : streams) {
      Thread.startVirtualThread(
          new Wait(table, stream, clock.nanos(), Duration.ZERO, arrival)::noteCut);
    }
  }

  /**
   * Gives a stream that does not keep up, if any. That is the question before an append: a stream
   * will fill its own gap, so waiting out its lag would count the rows twice all the same.
   */
  public CompletableFuture<Optional<Behind>> findLagging(List<TableView> tables) {
    return await(tables, STANDSTILL, 0);
  }

  private CompletableFuture<Optional<Behind>> await(
      List<TableView> tables, Duration limit, long arrival) {
    long start = clock.nanos();
    List<Wait> waits =
        tables.stream()
            .flatMap(table ->
                table.streams().stream()
                    .map(stream -> new Wait(table, stream, start, limit, arrival)))
            .toList();
    return waits.isEmpty()
        ? CompletableFuture.completedFuture(Optional.empty())
        : CompletableFuture.supplyAsync(
            () ->
                waits.stream()
                    .gather(Gatherers.mapConcurrent(STREAMS_AT_ONCE, Wait::run))
                    .flatMap(Optional::stream)
                    .findFirst(),
            Thread::startVirtualThread);
  }

  /** The wait for one stream, which follows its table through renames. Its methods block. */
  private final class Wait {
    private final long tableId;
    private final long startNanos;
    private final Duration limit;
    private final long arrival;
    private StreamName name;

    /** One of them gets the first question, since it has loaded Kafka's client and is quicker. */
    private List<Node> readers;

    private @Nullable TopicEnds ends;
    private String whyNoEnds = "No writer is running.";
    private long leastUnread = Long.MAX_VALUE;
    private long advancedNanos;
    private long flushedNanos;

    Wait(TableView table, StreamView stream, long startNanos, Duration limit, long arrival) {
      this.arrival = arrival;
      this.limit = limit;
      tableId = table.id();
      name = new StreamName(table.name(), stream.name());
      Timeline now = Objects.requireNonNullElse(meta.feed().current(), Timeline.EMPTY);
      readers =
          table.tasksOf(stream.name()).stream()
              .filter(task -> arrival != 0 && task.session() != 0)
              .flatMap(task -> Stream.ofNullable(now.node(task.session())))
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.shuffle(readers);
      this.startNanos = startNanos;
      flushedNanos = startNanos - FLUSH_EVERY.toNanos();
    }

    Optional<Behind> run() {
      advancedNanos = clock.nanos();
      if (arrival != 0) {
        // Its cut must not wait until the stream runs.
        noteCut();
      }
      while (true) {
        Optional<Behind> behind = look();
        if (behind.isEmpty()
            || hasPassed(STANDSTILL, advancedNanos)
            || hasPassed(limit, startNanos)
            || Thread.currentThread().isInterrupted()) {
          return behind;
        }
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
    }

    private @Nullable TableView tableNow() {
      return meta.latest().join().tableOnceNamed(name.table(), tableId);
    }

    /** Others are asked by name, so their answers count only if the table has kept it. */
    private Optional<Behind> look() {
      TableView table = tableNow();
      if (table == null) {
        return behind("is not being read: the table was dropped.", true);
      }
      name = new StreamName(table.name(), name.stream());
      try {
        Optional<Behind> behind = lookAt(table);
        if (keepsItsName()) {
          return behind;
        }
      } catch (CompletionException failure) {
        if (VarveException.of(failure).code() != ErrorCode.NOT_FOUND) {
          throw failure;
        }
      }
      ends = null;
      return behind("may be behind. It or its table was changed meanwhile.", false);
    }

    private boolean keepsItsName() {
      TableView table = tableNow();
      return table != null && table.name().equals(name.table());
    }

    private Optional<Behind> lookAt(TableView table) {
      StreamView stream = table.stream(name.stream());
      if (stream == null) {
        return Optional.empty();
      }
      // A stopped partition of a log that was cut back may stand past the end, and still be behind.
      String obstacle = StreamProblems.whyStuck(table, stream);
      if (obstacle != null) {
        return behind("is not being read: " + obstacle, true);
      }
      if (stream.state() != StreamView.State.RUNNING) {
        return behind("has yet to start.", false);
      }
      if (lacksCut(table, stream.topicId())) {
        noteCut();
        return behind("may be behind. " + whyNoEnds, false);
      }
      if (ends == null || !ends.topicId().equals(stream.topicId())) {
        ends = ask(WriterApi.ENDS).orElse(null);
      }
      if (ends == null || !ends.topicId().equals(stream.topicId())) {
        return behind("may be behind. " + whyNoEnds, false);
      }
      if (wasCutByDeposed(ends, table)) {
        return behind(
            "has got a new leader in Kafka, which may have had more. Start anew with another id.",
            true);
      }
      return unreadBefore(ends, table);
    }

    private Optional<Behind> unreadBefore(TopicEnds target, TableView table) {
      StreamProgress progress = meta.progress(name.table(), name.stream()).join();
      for (int partition : progress.committed().keySet()) {
        if (target.partsFrom(partition, positionIn(progress, partition))) {
          return behind(
              "has read records of partition %d that its new leader lacks.".formatted(partition),
              false);
        }
      }
      long unread = 0;
      String transaction = "";
      for (Map.Entry<Integer, Long> end : goal(target, table).entrySet()) {
        long at = positionIn(progress, end.getKey()).offset();
        unread += Math.max(0, end.getValue() - at);
        if (at < end.getValue() && target.hadOpenTransactionBy(end.getKey(), at)) {
          transaction =
              " A producer's open transaction may be holding it up at offset %d of partition %d."
                  .formatted(at, end.getKey());
        }
      }
      if (unread == 0) {
        return Optional.empty();
      }
      // A stream that waits for a transaction has not come to a standstill.
      if (unread < leastUnread || !transaction.isEmpty()) {
        leastUnread = unread;
        advancedNanos = clock.nanos();
      }
      if (hasPassed(FLUSH_EVERY, flushedNanos)) {
        flushedNanos = clock.nanos();
        long request = ThreadLocalRandom.current().nextLong();
        var _ =
            meta.submit(
                new Command.RequestFlush(request, name.table(), Interval.ALL).meantFor(table));
      }
      return behind("is %d offsets behind Kafka.".formatted(unread) + transaction, false);
    }

    /** A repeat has its first try's cut, and needs nothing that came after that. */
    private Map<Integer, Long> goal(TopicEnds found, TableView table) {
      Arrival known = table.arrivalIndex().find(arrival);
      if (known == null || known.cut() == null) {
        return found.offsets();
      }
      return known.fills() ? known.ends().getOrDefault(found.topicId(), found.offsets()) : Map.of();
    }

    private boolean lacksCut(TableView table, @Nullable String topicId) {
      Arrival known = table.arrivalIndex().find(arrival);
      return known != null
          && topicId != null
          && (known.cut() == null ? known.job() == 0 : known.fills())
          && !known.divides(topicId);
    }

    /** Whether a leader that told the cut, and that no other broker had confirmed, has gone. */
    private boolean wasCutByDeposed(TopicEnds found, TableView table) {
      Arrival known = table.arrivalIndex().find(arrival);
      return known != null
          && known.doubtsAbout(found.topicId()).epochs().entrySet().stream()
              .anyMatch(told -> found.hasLeaderAfter(told.getKey(), told.getValue()));
    }

    private void noteCut() {
      Command.NoteEnds note =
          protocols.finalized() >= 7
              ? askForCut()
                  .map(cut ->
                      new Command.NoteEnds(
                          name.table(),
                          arrival,
                          cut.topicId(),
                          cut.offsets(),
                          cut.kept(),
                          cut.doubts(),
                          cut.ageMillis()))
                  .orElse(null)
              : ask(WriterApi.ENDS)
                  .map(all ->
                      new Command.NoteEnds(name.table(), arrival, all.topicId(), all.offsets()))
                  .orElse(null);
      if (note != null) {
        var _ = attempt(meta.submit(note, Outcome.Done.class));
      }
    }

    private Optional<WriterApi.TopicCut> askForCut() {
      var pause = new Command.PauseForEnds(name.table(), arrival);
      var slow =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, PAUSE_AFTER.toMillis(), TimeUnit.MILLISECONDS);
      var _ = slow.thenCompose(_ -> meta.submit(pause));
      try {
        return ask(WriterApi.CUT);
      } finally {
        slow.cancel(false);
      }
    }

    private <T> Optional<T> ask(Method<StreamName, T> question) {
      Stream<Node> first = readers.stream();
      readers = List.of();
      return Stream.concat(first, writers.candidates().stream())
          .findFirst()
          .flatMap(writer -> attempt(writers.call(writer, question, name, STANDSTILL)));
    }

    private <T> Optional<T> attempt(CompletableFuture<T> answer) {
      try {
        T found = answer.join();
        whyNoEnds = "Its topic is being changed.";
        return Optional.of(found);
      } catch (CompletionException failure) {
        whyNoEnds = VarveException.of(failure).getMessage();
        return Optional.empty();
      }
    }

    private Optional<Behind> behind(String how, boolean stalled) {
      String why = "Stream %s of table %s %s".formatted(name.stream(), name.table(), how);
      return Optional.of(new Behind(why.endsWith(".") ? why : why + ".", stalled));
    }

    private boolean hasPassed(Duration time, long sinceNanos) {
      return clock.nanos() - sinceNanos >= time.toNanos();
    }
  }

  /** It is the log's start for a partition that has none yet. */
  private static LogPosition positionIn(StreamProgress progress, int partition) {
    return new LogPosition(
        Math.max(0, progress.committed().getOrDefault(partition, 0L)),
        progress.epochs().getOrDefault(partition, LogPosition.NO_EPOCH));
  }
}
