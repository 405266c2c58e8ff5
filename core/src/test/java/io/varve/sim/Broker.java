package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A topic as Kafka keeps one: partitions with gaps and bad records, which only grow. */
final class Broker {
  static final String NAME = "broker";

  private static final int FETCH_MILLIS = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final byte[] GAP = new byte[0];

  private final Ledger ledger;
  private final Network network;
  private final List<List<byte[]>> partitions = new ArrayList<>();

  Broker(Ledger ledger, Network network, int count) {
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
  }

  void produce(int partition, int hour, int rows) {
    List<byte[]> log = partitions.get(partition);
    for (int i = 0; i < rows; i++) {
      log.add(ledger.send(partition, log.size(), hour).getBytes(UTF_8));
    }
  }

  void leaveGap(int partition) {
    partitions.get(partition).add(GAP);
  }

  void produceBadRecord(int partition) {
    partitions.get(partition).add("{\"ts\":".getBytes(UTF_8));
  }

  private RecordSource.Topic topic() {
    return new RecordSource.Topic(
        "topic", partitions.stream().map(log -> new Command.OffsetRange(0, log.size())).toList());
  }

  private RecordSource.Fetch read(
      RecordSource.Topic known, SortedMap<Integer, LogPosition> from, int most) {
    if (known.ranges().size() != partitions.size()) {
      return new RecordSource.TopicChanged();
    }
    var found = new RecordSource.Records(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
    from.forEach((partition, position) -> {
      long first = position.offset();
      List<byte[]> log = partitions.get(partition);
      long end = Math.min(log.size(), first + most);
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
      found.ends().put(partition, (long) log.size());
    });
    return found;
  }

  /** A consumer on a host, which gets at most some records of each partition in one fetch. */
  RecordSource consumer(Host host, int most) {
    return new RecordSource() {
      @Override
      public CompletableFuture<Topic> describe() {
        return network.call(
            host, NAME, "describe", TIMEOUT, _ -> CompletableFuture.completedFuture(topic()));
      }

      @Override
      public CompletableFuture<Fetch> fetch(Topic known, SortedMap<Integer, LogPosition> from) {
        return network.call(
            host,
            NAME,
            "fetch",
            TIMEOUT,
            broker ->
                CompletableFuture.supplyAsync(
                    () -> read(known, from, most), task -> broker.afterMillis(FETCH_MILLIS, task)));
      }

      @Override
      public void close() {}
    };
  }
}
