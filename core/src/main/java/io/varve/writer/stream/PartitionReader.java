package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.Command.StopPartition.Cause;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LostRecords;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.ReadSpan;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Disordered;
import io.varve.writer.source.RecordSource.Diverged;
import io.varve.writer.source.RecordSource.Fetch;
import io.varve.writer.source.RecordSource.OutOfRange;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.Stranger;
import io.varve.writer.source.RecordSource.Topic;
import io.varve.writer.source.RecordSource.TopicChanged;
import io.varve.writer.source.RecordSource.Unserved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets a task its next records, through whatever happens to the source. It waits out failures, and
 * sets aside a partition whose offsets are gone while the others go on. Both are reported.
 */
final class PartitionReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final String SOURCE = "reading";

  private final TaskChannel channel;
  private final RecordSource source;
  private final SuspectRecords suspects;
  private final Consumer<Outcome.TaskStarted> onPositions;
  private final Set<Integer> stopped = new HashSet<>();

  /** Where to fetch from, for each partition that can still be read. */
  private final SortedMap<Integer, LogPosition> next = new TreeMap<>();

  /** Those that were set aside, until metadata has heard of that. */
  private final Set<Integer> stopping = new HashSet<>();

  /** Those that it must go back in. Trouble further on is told when it gets there again. */
  private final Set<Integer> passedOver = new HashSet<>();

  /** Those among them that have met such trouble. */
  private final Set<Integer> parked = new HashSet<>();

  private ShownMarks shown = new ShownMarks(Map.of());
  private ReturnedRecords returned = new ReturnedRecords(Map.of());
  private Topic topic = new Topic("", List.of());

  /** {@code onPositions} hears the committed offsets whenever the topic has been looked up. */
  PartitionReader(
      TaskChannel channel,
      RecordSource source,
      SuspectRecords suspects,
      Consumer<Outcome.TaskStarted> onPositions) {
    this.onPositions = onPositions;
    this.channel = channel;
    this.source = source;
    this.suspects = suspects;
  }

  /**
   * Looks the topic up, which must be done before the first read. Metadata compares it with the one
   * it knows, and fences the task if that matters.
   */
  void announceTopic(Runnable then) {
    channel.await(
        source.describe(),
        found ->
            channel.submit(
                new Command.StartTask(channel.task(), found.id(), found.ranges()),
                outcome -> {
                  if (outcome instanceof Outcome.Refused refused) {
                    retry(refused.toException(), () -> announceTopic(then));
                  } else {
                    begin(found, outcome.expect(Outcome.TaskStarted.class), then);
                  }
                }),
        failure -> retry(failure, () -> announceTopic(then)));
  }

  private void begin(Topic found, Outcome.TaskStarted started, Runnable then) {
    shown = new ShownMarks(Objects.requireNonNullElse(started.shown(), Map.of()));
    for (var each : started.positions().entrySet()) {
      int leader = found.ranges().get(each.getKey()).epoch();
      if (leader != LogPosition.NO_EPOCH
          && leader < Math.max(each.getValue().epoch(), shown.epochOf(each.getKey()))
          && !started.stopped().containsKey(each.getKey())) {
        // Where such a leader's log ends says nothing of what was shown.
        String why =
            "The leader of partition %d is older than the last record read from it."
                .formatted(each.getKey());
        retry(new VarveException(ErrorCode.UNAVAILABLE, why), () -> announceTopic(then));
        return;
      }
    }
    topic = found;
    returned = new ReturnedRecords(Objects.requireNonNullElse(started.lost(), Map.of()));
    source.recall(Objects.requireNonNullElse(started.spans(), Map.of()));
    take(started);
    then.run();
  }

  private void take(Outcome.TaskStarted started) {
    started
        .stopped()
        .forEach((partition, why) -> {
          stopped.add(partition);
          channel.note(subject(partition), why);
        });
    channel.report(SOURCE, null);
    started
        .positions()
        .forEach((partition, position) -> {
          if (!stopped.contains(partition)) {
            next.merge(partition, position, (own, stored) -> own.offset() < 0 ? stored : own);
          }
        });
    shown.lostBy(topic).forEach(this::setAsideForShownRows);
    onPositions.accept(started);
  }

  /** How far it could be read when the topic was last looked up. Negative if that was not told. */
  long knownEnd(int partition) {
    return partition < topic.ranges().size() ? topic.readableEnd(partition) : 0;
  }

  /** For any thread. */
  Map<Integer, Long> heardEnds() {
    return source.heardEnds();
  }

  Duration throttled() {
    return source.throttled();
  }

  boolean isFailing() {
    return channel.hasProblem(SOURCE);
  }

  boolean canRead(int partition) {
    return next.containsKey(partition) || stopping.contains(partition);
  }

  Map<Integer, ReadSpan> spansOf(List<Command.Advance> advances) {
    Map<Integer, ReadSpan> all = source.spans();
    Map<Integer, ReadSpan> some = new TreeMap<>();
    advances.forEach(advance -> some.computeIfAbsent(advance.partition(), all::get));
    return some;
  }

  /** Notes that the task has not taken some records. A reset to a later offset would skip them. */
  void passOver(int partition) {
    passedOver.add(partition);
  }

  /** The next read gives the records after these positions again. */
  void goBackTo(Map<Integer, LogPosition> positions) {
    next.replaceAll(positions::getOrDefault);
    passedOver.clear();
    parked.clear();
  }

  void holdOnly(long bytes) {
    source.holdOnly(bytes);
  }

  void read(Consumer<Records> then) {
    SortedMap<Integer, LogPosition> from = new TreeMap<>(next);
    from.keySet().removeAll(parked);
    channel.await(
        source.fetch(topic, from),
        fetch -> onFetch(fetch, then),
        failure -> retry(failure, () -> read(then)));
  }

  private void onFetch(Fetch fetch, Consumer<Records> then) {
    String unread =
        fetch instanceof Records records
            ? shown.beyond(next).whyUnreadable(records, suspects)
            : null;
    if (unread != null) {
      retry(new VarveException(ErrorCode.UNAVAILABLE, unread), () -> read(then));
      return;
    }
    channel.report(SOURCE, null);
    switch (fetch) {
      case Records records -> onRecords(records, then);
      case OutOfRange lost -> {
        new TreeMap<>(lost.held()).forEach((partition, held) -> setAsideAsGone(partition, held));
        read(then);
      }
      case Diverged cut -> {
        setAside(
            cut.partition(),
            cut.from(),
            cut.elected() ? Cause.ELECTION : null,
            wanted ->
                "its log was cut back to offset %d%s, after it had been read up to %d"
                    .formatted(cut.from(), cut.exact() ? "" : " or earlier", wanted));
        read(then);
      }
      case Disordered damaged -> {
        setAside(
            damaged.partition(),
            wanted ->
                "the batch at offset %d has a damaged first offset, which overlaps earlier ones"
                    .formatted(wanted));
        read(then);
      }
      case Stranger stranger -> {
        setAside(
            stranger.partition(),
            wanted ->
                "it had been read up to %d, but offset %d now holds a record that was never read. Its log was cut back to there or earlier, or a batch's first offset is damaged"
                    .formatted(wanted, stranger.offset()));
        read(then);
      }
      case Unserved unserved -> {
        channel.report("reaching every partition", passedOver.isEmpty() ? unserved.why() : null);
        read(then);
      }
      case TopicChanged _ -> announceTopic(() -> channel.schedule(RETRY_DELAY, () -> read(then)));
    }
  }

  private void onRecords(Records fetched, Consumer<Records> then) {
    Set<Integer> replaced = shown.beyond(next).replacedIn(fetched);
    ReturnedRecords ahead = returned.beyond(next);
    Map<Integer, LostRecords> doubted = ahead.doubtedIn(fetched);
    if (!replaced.isEmpty() || !doubted.isEmpty()) {
      replaced.forEach(this::setAsideForShownRows);
      doubted.forEach(this::setAsideAsReturned);
      read(then);
      return;
    }
    Records records = ahead.leftOutOf(fetched);
    next.putAll(records.next());
    if (records.next().entrySet().stream()
        .noneMatch(each -> each.getValue().epoch() > topic.ranges().get(each.getKey()).epoch())) {
      then.accept(records);
      return;
    }
    // An heir must know which leaders' records may have been shown.
    List<OffsetRange> ranges = new ArrayList<>(topic.ranges());
    records
        .next()
        .forEach((partition, position) -> {
          OffsetRange old = ranges.get(partition);
          ranges.set(
              partition,
              new OffsetRange(
                  old.earliest(), old.latest(), Math.max(old.epoch(), position.epoch())));
        });
    topic = new Topic(topic.id(), ranges, topic.openFrom());
    channel.submit(
        new Command.StartTask(channel.task(), topic.id(), ranges), _ -> then.accept(records));
  }

  private void setAsideForShownRows(int partition) {
    setAside(
        partition,
        wanted ->
            "Kafka has lost records before offset %d that queries have shown and that are not committed. It is read up to %d"
                .formatted(shown.offsetOf(partition), wanted));
  }

  private void setAsideAsReturned(int partition, LostRecords lost) {
    setAside(
        partition,
        wanted ->
            "it is read up to %d, and Kafka seems to have got back records that it had lost. The table has those up to offset %d, so going on from an earlier one takes \"readAgain\""
                .formatted(wanted, lost.to()));
  }

  private void setAsideAsGone(int partition, OffsetRange held) {
    LogPosition position = next.get(partition);
    boolean expired = position != null && position.offset() < held.earliest();
    setAside(
        partition,
        expired ? 0 : held.latest(),
        expired ? Cause.EXPIRY : null,
        wanted -> whyGone(wanted, held));
  }

  private void setAside(int partition, LongFunction<String> why) {
    setAside(partition, null, null, why);
  }

  /**
   * Metadata hears first, because a successor might not see the loss once the log has regrown.
   *
   * @param lostFrom as in {@link Command.StopPartition}
   */
  private void setAside(
      int partition, @Nullable Long lostFrom, @Nullable Cause cause, LongFunction<String> why) {
    if (passedOver.contains(partition)) {
      parked.add(partition);
      return;
    }
    LogPosition wanted = next.remove(partition);
    if (wanted != null) {
      stopped.add(partition);
      stopping.add(partition);
      String problem =
          "Partition %d is stopped: %s. Reset it to go on."
              .formatted(partition, why.apply(wanted.offset()));
      channel.submit(
          new Command.StopPartition(channel.task(), partition, problem, lostFrom, cause),
          _ -> {
            stopping.remove(partition);
            channel.report(subject(partition), problem);
          });
    }
  }

  private static String subject(int partition) {
    return "partition " + partition;
  }

  private static String whyGone(long wanted, OffsetRange held) {
    return wanted < held.earliest()
        ? "offsets %d to %d expired before they were read".formatted(wanted, held.earliest() - 1)
        : "its log was cut back or replaced before offset %d, and now ends at %d"
            .formatted(wanted, held.latest());
  }

  private void retry(VarveException failure, Runnable step) {
    channel.report(SOURCE, failure.getMessage());
    channel.schedule(RETRY_DELAY, step);
  }
}
