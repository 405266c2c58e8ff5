package io.varve.writer.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Loop;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A topic in memory, which answers each fetch after a chunk period. */
final class FakeTopic implements RecordSource {
  static final int MAX_RECORDS = 3_000;

  boolean holdsMemory;
  int fetchMillis = 100;

  /** The leader's, which new records get. */
  int epoch = LogPosition.NO_EPOCH;

  /** The records for which the registry has no schema now. */
  Predicate<String> unregistered = _ -> false;

  /** Kafka's timestamp, which new records get. */
  long stamp = SourceRecord.UNTRACED;

  private final Map<List<Integer>, Long> stamps = new HashMap<>();

  /** By partition and offset. */
  private final Map<List<Integer>, Integer> epochs = new HashMap<>();

  private final Loop loop;

  /** A null is an offset without a record. */
  private final List<List<String>> logs = new ArrayList<>();

  private final Map<Integer, Long> starts = new TreeMap<>();
  private int incarnation;

  FakeTopic(Loop loop, int partitions) {
    this.loop = loop;
    recreate(partitions);
  }

  void recreate(int partitions) {
    incarnation++;
    logs.clear();
    starts.clear();
    IntStream.range(0, partitions).forEach(_ -> addPartition());
  }

  void addPartition() {
    logs.add(new ArrayList<>());
  }

  void add(int partition, String value) {
    epochs.put(List.of(partition, logs.get(partition).size()), epoch);
    stamps.put(List.of(partition, logs.get(partition).size()), stamp);
    logs.get(partition).add(value);
  }

  /** Loses the end of a log, as a broker does that comes back on an old disk. */
  void cutBack(int partition, int newEnd) {
    logs.get(partition).subList(newEnd, logs.get(partition).size()).clear();
  }

  void expire(int partition, long newStart) {
    starts.put(partition, newStart);
  }

  private OffsetRange range(int partition) {
    return new OffsetRange(starts.getOrDefault(partition, 0L), logs.get(partition).size(), epoch);
  }

  private Topic topic() {
    return new Topic(
        "id" + incarnation, IntStream.range(0, logs.size()).mapToObj(this::range).toList());
  }

  @Override
  public CompletableFuture<Topic> describe() {
    return CompletableFuture.completedFuture(topic());
  }

  @Override
  public CompletableFuture<Fetch> fetch(Topic known, SortedMap<Integer, LogPosition> from) {
    CompletableFuture<Fetch> fetch = new CompletableFuture<>();
    loop.schedule(Duration.ofMillis(fetchMillis), () -> fetch.complete(read(known, from)));
    return fetch;
  }

  private Fetch read(Topic known, SortedMap<Integer, LogPosition> from) {
    if (!known.id().equals(topic().id()) || known.ranges().size() != logs.size()) {
      return new TopicChanged();
    }
    Records found = new Records(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
    for (int partition : from.keySet()) {
      OffsetRange range = range(partition);
      long offset = from.get(partition).offset();
      if (offset < range.earliest() || offset > range.latest()) {
        return new OutOfRange(Map.of(partition, range));
      }
      for (; offset < range.latest() && found.records().size() < MAX_RECORDS; offset++) {
        String value = logs.get(partition).get((int) offset);
        if (value != null) {
          byte[] bytes = value.getBytes(UTF_8);
          found
              .records()
              .add(
                  new SourceRecord(
                      partition,
                      offset,
                      epochAt(partition, offset),
                      offset,
                      stamps.get(List.of(partition, (int) offset)),
                      bytes,
                      bytes.length,
                      null,
                      unregistered.test(value) ? "schema 1: not found" : null));
        }
      }
      found.next().put(partition, new LogPosition(offset, epochAt(partition, offset - 1)));
      found.ends().put(partition, range.latest());
    }
    holdsMemory = !found.records().isEmpty();
    return found;
  }

  private int epochAt(int partition, long offset) {
    return epochs.getOrDefault(List.of(partition, (int) offset), LogPosition.NO_EPOCH);
  }

  @Override
  public void holdOnly(long bytes) {
    holdsMemory &= bytes > 0;
  }

  @Override
  public void close() {}
}
