package io.varve.writer.stream;

import io.varve.base.VarveException;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Diverged;
import io.varve.writer.source.RecordSource.Fetch;
import io.varve.writer.source.RecordSource.OutOfRange;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.Topic;
import io.varve.writer.source.RecordSource.TopicChanged;
import io.varve.writer.source.RecordSource.Unserved;
import java.time.Duration;
import java.util.List;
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

  /** Where to fetch from, for each partition that can still be read. */
  private final SortedMap<Integer, LogPosition> next = new TreeMap<>();

  private Topic topic = new Topic("", List.of());

  PartitionReader(TaskChannel channel, RecordSource source) {
    this.channel = channel;
    this.source = source;
  }

  /** Looks the topic up, and hands on the committed offsets, from which reading will start. */
  void start(Consumer<Outcome.TaskStarted> then) {
    announceTopic(started -> {
      next.putAll(started.positions());
      then.accept(started);
    });
  }

  /** Metadata compares the topic with the one it knows, and fences the task if that matters. */
  private void announceTopic(Consumer<Outcome.TaskStarted> then) {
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
                    channel.report(SOURCE, null);
                    then.accept(outcome.expect(Outcome.TaskStarted.class));
                  }
                }),
        failure -> retry(failure, () -> announceTopic(then)));
  }

  /** The partition's end when the topic was last looked up. */
  long knownEnd(int partition) {
    return partition < topic.ranges().size() ? topic.ranges().get(partition).latest() : 0;
  }

  boolean canRead(int partition) {
    return next.containsKey(partition);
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
      case Diverged diverged -> {
        new TreeMap<>(diverged.from())
            .forEach((partition, from) ->
                setAside(
                    partition,
                    wanted ->
                        "its log was cut back to offset %d, after it had been read up to %d"
                            .formatted(from, wanted)));
        read(then);
      }
      case Unserved unserved -> {
        channel.report("reaching every partition", unserved.why());
        read(then);
      }
      case TopicChanged _ -> announceTopic(_ -> channel.schedule(RETRY_DELAY, () -> read(then)));
    }
  }

  private void setAside(int partition, LongFunction<String> why) {
    LogPosition wanted = next.remove(partition);
    if (wanted != null) {
      channel.report(
          "partition " + partition,
          "Partition %d is stopped: %s. Reset it to go on."
              .formatted(partition, why.apply(wanted.offset())));
    }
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
