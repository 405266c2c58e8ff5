package io.varve.writer.stream;

import io.varve.base.VarveException;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Gets a task its next records, through whatever happens to the source. It waits out failures, and
 * sets aside a partition whose offsets are gone while the others go on. Both are reported.
 */
final class PartitionReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final String SOURCE = "reading";

  private final TaskChannel channel;
  private final RecordSource source;
  private final Consumer<Outcome.TaskStarted> onPositions;
  private final Set<Integer> stopped = new HashSet<>();

  /** Where to fetch from, for each partition that can still be read. */
  private final SortedMap<Integer, LogPosition> next = new TreeMap<>();

  private Topic topic = new Topic("", List.of());

  /** {@code onPositions} hears the committed offsets whenever the topic has been looked up. */
  PartitionReader(
      TaskChannel channel, RecordSource source, Consumer<Outcome.TaskStarted> onPositions) {
    this.onPositions = onPositions;
    this.channel = channel;
    this.source = source;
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
                    topic = found;
                    take(outcome.expect(Outcome.TaskStarted.class));
                    then.run();
                  }
                }),
        failure -> retry(failure, () -> announceTopic(then)));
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

  boolean canRead(int partition) {
    return next.containsKey(partition);
  }

  /** The next read gives the records after these positions again. */
  void goBackTo(Map<Integer, LogPosition> positions) {
    next.replaceAll(positions::getOrDefault);
  }

  void holdOnly(long bytes) {
    source.holdOnly(bytes);
  }

  void read(Consumer<Records> then) {
    channel.await(
        source.fetch(topic, new TreeMap<>(next)),
        fetch -> onFetch(fetch, then),
        failure -> retry(failure, () -> read(then)));
  }

  private void onFetch(Fetch fetch, Consumer<Records> then) {
    channel.report(SOURCE, null);
    switch (fetch) {
      case Records records -> {
        next.putAll(records.next());
        then.accept(records);
      }
      case OutOfRange lost -> {
        new TreeMap<>(lost.held())
            .forEach((partition, held) -> setAside(partition, wanted -> whyGone(wanted, held)));
        read(then);
      }
      case Diverged cut -> {
        setAside(
            cut.partition(),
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
        channel.report("reaching every partition", unserved.why());
        read(then);
      }
      case TopicChanged _ -> announceTopic(() -> channel.schedule(RETRY_DELAY, () -> read(then)));
    }
  }

  /** Metadata hears first, because a successor might not see the loss once the log has regrown. */
  private void setAside(int partition, LongFunction<String> why) {
    LogPosition wanted = next.remove(partition);
    if (wanted != null) {
      stopped.add(partition);
      String problem =
          "Partition %d is stopped: %s. Reset it to go on."
              .formatted(partition, why.apply(wanted.offset()));
      channel.submit(
          new Command.StopPartition(channel.task(), partition, problem),
          _ -> channel.report(subject(partition), problem));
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
