package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.varve.cluster.api.WriterApi;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A topic as Kafka keeps one: partitions with gaps and bad records, which only grow. */
final class Broker {
  static final String NAME = "broker";

  private static final int FETCH_MILLIS = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final byte[] GAP = new byte[0];

  private final World world;
  private final Ledger ledger;
  private final Network network;
  private final List<List<byte[]>> partitions = new ArrayList<>();
  private final List<NavigableMap<Long, Integer>> endsByTime = new ArrayList<>();

  /** Where each partition's open transaction begins. */
  private final Map<Integer, Long> openFrom = new TreeMap<>();

  /** Under a quota that is used up, replies are empty, and tell nothing of the log. */
  boolean throttled;

  Broker(World world, Ledger ledger, Network network, int count) {
    this.world = world;
    this.ledger = ledger;
    this.network = network;
    IntStream.range(0, count).forEach(_ -> addPartition());
  }

  int partitions() {
    return partitions.size();
  }

  int end(int partition) {
    return partitions.get(partition).size();
  }

  void addPartition() {
    partitions.add(new ArrayList<>());
    endsByTime.add(new TreeMap<>(Map.of(Long.MIN_VALUE, 0)));
  }

  private void append(int partition, byte[] value) {
    partitions.get(partition).add(value);
    endsByTime.get(partition).put(world.now(), end(partition));
  }

  int endAt(int partition, long nanos) {
    return requireNonNull(endsByTime.get(partition).floorEntry(nanos)).getValue();
  }

  /** What a writer finds by asking all in-sync replicas. */
  CompletableFuture<WriterApi.TopicEnds> ends(Host writer) {
    return consumer(writer, 0)
        .describe()
        .thenApply(topic -> {
          Map<Integer, Long> ends = new TreeMap<>();
          for (int partition = 0; partition < topic.ranges().size(); partition++) {
            ends.put(partition, topic.ranges().get(partition).latest());
          }
          ends.values().removeIf(end -> end == 0);
          return new WriterApi.TopicEnds(topic.id(), ends, topic.openFrom(), topic.leaders());
        });
  }

  void produce(int partition, int hour, int rows) {
    List<byte[]> log = partitions.get(partition);
    for (int i = 0; i < rows; i++) {
      append(partition, ledger.send(partition, log.size(), hour).getBytes(UTF_8));
    }
  }

  void leaveGap(int partition) {
    append(partition, GAP);
  }

  void produceBadRecord(int partition) {
    append(partition, "{\"ts\":".getBytes(UTF_8));
  }

  /** Nothing from here on can be read until the transaction ends. */
  void beginTransaction(int partition) {
    openFrom.putIfAbsent(partition, (long) end(partition));
  }

  /** Commits it, with a marker that takes an offset. */
  void endTransaction(int partition) {
    if (openFrom.remove(partition) != null) {
      leaveGap(partition);
    }
  }

  private RecordSource.Topic topic() {
    return new RecordSource.Topic(
        "topic",
        partitions.stream().map(log -> new Command.OffsetRange(0, log.size())).toList(),
        new TreeMap<>(openFrom));
  }

  private RecordSource.Fetch read(
      RecordSource.Topic known, SortedMap<Integer, LogPosition> from, int most) {
    if (known.ranges().size() != partitions.size()) {
      return new RecordSource.TopicChanged();
    }
    var found = new RecordSource.Records(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
    if (throttled) {
      return found;
    }
    from.forEach((partition, position) -> {
      long first = position.offset();
      List<byte[]> log = partitions.get(partition);
      long stable = Math.max(first, openFrom.getOrDefault(partition, (long) log.size()));
      long end = Math.min(stable, first + most);
      for (long offset = first; offset < end; offset++) {
        byte[] value = log.get((int) offset);
        if (value.length > 0) {
          found
              .records()
              .add(
                  new RecordSource.SourceRecord(
                      partition, offset, LogPosition.NO_EPOCH, value, value.length));
        }
      }
      found.next().put(partition, LogPosition.at(end));
      found.ends().put(partition, stable);
    });
    return found;
  }

  private @Nullable Sighting sight(RecordSource.Topic known, Set<Integer> among, long sentAt) {
    if (throttled || known.ranges().size() != partitions()) {
      return null;
    }
    SortedMap<Integer, Long> ends = new TreeMap<>();
    among.forEach(partition -> ends.put(partition, (long) end(partition)));
    return new Sighting(known.id(), partitions(), ends, sentAt);
  }

  /** A consumer on a host, which gets at most some records of each partition in one fetch. */
  RecordSource consumer(Host host, int most) {
    return new Consumer(host, most);
  }

  private record Reply(RecordSource.Fetch found, @Nullable Sighting sighting) {}

  private final class Consumer implements RecordSource {
    private final Host host;
    private final int most;
    private @Nullable Sighting latest;

    Consumer(Host host, int most) {
      this.host = host;
      this.most = most;
    }

    @Override
    public CompletableFuture<Topic> describe() {
      return network.call(
          host, NAME, "describe", TIMEOUT, _ -> CompletableFuture.completedFuture(topic()));
    }

    @Override
    public CompletableFuture<Fetch> fetch(Topic known, SortedMap<Integer, LogPosition> from) {
      // As in Kafka, the ends are told before the fetch is held.
      long sentAt = host.nanos();
      return network
          .call(
              host,
              NAME,
              "fetch",
              TIMEOUT,
              broker -> {
                Sighting seen = sight(known, from.keySet(), sentAt);
                return CompletableFuture.supplyAsync(
                    () -> new Reply(read(known, from, most), seen),
                    task -> broker.afterMillis(FETCH_MILLIS, task));
              })
          .thenApply(reply -> {
            latest = reply.sighting() == null ? latest : reply.sighting();
            return reply.found();
          });
    }

    @Override
    public @Nullable Sighting sighting() {
      return latest;
    }

    @Override
    public void close() {}
  }
}
