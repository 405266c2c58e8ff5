package io.varve.writer.kafka;

import io.varve.base.Pools;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.kafka.KafkaClients.Pace;
import io.varve.writer.source.RecordSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic, read on a thread of its own with no consumer group.
 *
 * <p>When a topic is recreated, the consumer silently goes on at the old offsets in the new log,
 * and it never tells a record's topic id. But it fetches by the id in its metadata, so it can only
 * cross over after a metadata update. After each one, records are held back until a broker has
 * confirmed the id.
 */
public final class KafkaSource implements RecordSource {
  private static final Duration MAX_IDLE_WAIT = Duration.ofSeconds(1);
  private static final Duration PROBE_PERIOD = Duration.ofSeconds(3);
  private static final Duration WAITING_PROBE_PERIOD = Duration.ofSeconds(8);
  private static final int MAX_CHUNK_RECORDS = 16_000;
  private static final int MAX_CHUNK_BYTES = 2 << 20;

  /** After this many, the consumer is exchanged for one that costs less while nothing arrives. */
  private static final int MAX_EMPTY_READS = 10;

  private final StreamSpec spec;
  private final Duration chunkPeriod;
  private final TopicWatch watch;
  private final ExecutorService thread;

  /** Where the consumer stands, or nothing if a failure has left that in doubt. */
  private final SortedMap<Integer, LogPosition> positions = new TreeMap<>();

  private @Nullable Consumer<byte[], byte[]> consumer;
  private boolean idInDoubt;
  private volatile boolean struggling;
  private Pace pace;
  private long emptyReads;

  /** Notices new partitions and absent brokers, of which an idle consumer says nothing. */
  private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(true);

  private long probedAtNanos = System.nanoTime();

  public KafkaSource(ExecutorService thread, StreamSpec spec, Duration chunkPeriod) {
    this.spec = spec;
    this.chunkPeriod = chunkPeriod;
    pace = Pace.reading(chunkPeriod);
    watch = new TopicWatch(spec);
    this.thread = thread;
  }

  /** Kafka's client asks for OAuth tokens only at URLs that the process has listed, with commas. */
  public static void allowOauthUrls(String urls) {
    System.setProperty(KafkaClients.ALLOWED_URLS, urls);
  }

  /** Whether some broker failed to answer when last asked. Any thread may call it. */
  public boolean struggles() {
    return struggling;
  }

  /** Succeeds if the leader of each of the topic's partitions answers on a new connection. */
  public static CompletableFuture<?> probe(StreamSpec spec) {
    var source = new KafkaSource(Pools.fixed("kafka-probe", 1), spec, MAX_IDLE_WAIT);
    return source.describe().whenComplete((_, _) -> source.close());
  }

  @Override
  public CompletableFuture<Topic> describe() {
    return onThread(watch::describe);
  }

  @Override
  public CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from) {
    return onThread(() -> probeAgrees(topic) ? read(topic, from) : new TopicChanged());
  }

  /** Asks the brokers where partitions end now, beside any fetch. */
  public CompletableFuture<Map<Integer, Long>> ends(Collection<Integer> partitions) {
    return CompletableFuture.completedFuture(partitions)
        .thenComposeAsync(watch::ends)
        .exceptionally(_ -> Map.of());
  }

  private <T> CompletableFuture<T> onThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            T result = work.get();
            struggling = false;
            return result;
          } catch (RuntimeException | LinkageError failure) {
            struggling = true;
            positions.clear();
            throw KafkaClients.explain(spec, failure);
          }
        },
        thread);
  }

  /** Reading doesn't wait for a probe, unless the one before has failed or disagreed. */
  private boolean probeAgrees(Topic topic) {
    if (!probe.isDone()) {
      return true;
    }
    boolean agreed = !probe.isCompletedExceptionally() && probe.join();
    Duration period = waiting() ? WAITING_PROBE_PERIOD : PROBE_PERIOD;
    if (!agreed || System.nanoTime() - probedAtNanos >= period.toNanos()) {
      probedAtNanos = System.nanoTime();
      probe = watch.matches(topic);
    }
    return agreed || probe.join();
  }

  private Fetch read(Topic topic, SortedMap<Integer, LogPosition> from) {
    if (from.isEmpty()) {
      LockSupport.parkNanos(MAX_IDLE_WAIT.toNanos());
      return new Records(List.of(), Map.of(), Map.of());
    }
    setPace(emptyReads < MAX_EMPTY_READS ? Pace.reading(chunkPeriod) : Pace.WAITING);
    Fetch found = pollOrFindRanges(seek(from));
    boolean nothing = found instanceof Records records && records.next().isEmpty();
    emptyReads = nothing ? emptyReads + 1 : 0;
    if (idInDoubt && !nothing) {
      if (!watch.matches(topic).join()) {
        positions.clear();
        return new TopicChanged();
      }
      idInDoubt = false;
    }
    return found;
  }

  private boolean waiting() {
    return pace.equals(Pace.WAITING);
  }

  private void setPace(Pace wanted) {
    if (!wanted.equals(pace)) {
      closeConsumer();
      pace = wanted;
    }
  }

  private void closeConsumer() {
    Consumer<byte[], byte[]> open = consumer;
    consumer = null;
    positions.clear();
    if (open != null) {
      open.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private Consumer<byte[], byte[]> seek(SortedMap<Integer, LogPosition> from) {
    if (consumer == null) {
      consumer = KafkaClients.consumer(spec, pace, () -> idInDoubt = true);
    }
    Consumer<byte[], byte[]> open = consumer;
    if (!positions.equals(from)) {
      open.assign(from.keySet().stream().map(this::partition).toList());
      from.forEach((number, position) -> open.seek(partition(number), toKafka(position)));
      positions.clear();
      positions.putAll(from);
    }
    return open;
  }

  private Fetch pollOrFindRanges(Consumer<byte[], byte[]> open) {
    try {
      return poll(open);
    } catch (OffsetOutOfRangeException lost) {
      positions.clear();
      idInDoubt = true;
      if (lost instanceof LogTruncationException cut && !cut.divergentOffsets().isEmpty()) {
        Map<Integer, Long> from = new TreeMap<>();
        cut.divergentOffsets()
            .forEach((partition, at) -> from.put(partition.partition(), at.offset()));
        return new Diverged(from);
      }
      return new OutOfRange(
          watch.ranges(lost.partitions().stream().map(TopicPartition::partition).toList()).join());
    }
  }

  /** Takes what one response holds, in small polls, since compression hides how big it is. */
  private Records poll(Consumer<byte[], byte[]> open) {
    List<SourceRecord> records = new ArrayList<>();
    Map<Integer, LogPosition> next = new TreeMap<>();
    long bytes = 0;
    Duration firstWait = waiting() ? pace.hold() : MAX_IDLE_WAIT;
    ConsumerRecords<byte[], byte[]> polled;
    do {
      polled = open.poll(records.isEmpty() ? firstWait : Duration.ZERO);
      for (ConsumerRecord<byte[], byte[]> record : polled) {
        byte[] value = record.value();
        if (value == null) {
          continue;
        }
        int size = Math.max(0, record.serializedValueSize());
        int epoch = record.leaderEpoch().orElse(LogPosition.NO_EPOCH);
        records.add(new SourceRecord(record.partition(), record.offset(), epoch, value, size));
        bytes += value.length;
      }
      polled
          .nextOffsets()
          .forEach(
              (partition, at) -> next.put(partition.partition(), move(partition.partition(), at)));
    } while (polled.count() == KafkaClients.MAX_POLL_RECORDS
        && records.size() < MAX_CHUNK_RECORDS
        && bytes < MAX_CHUNK_BYTES);
    Map<Integer, Long> ends = new TreeMap<>();
    next.forEach((number, position) ->
        open.currentLag(partition(number))
            .ifPresent(lag -> ends.put(number, position.offset() + lag)));
    return new Records(records, next, ends);
  }

  /** The client also lists partitions that have not moved, and then leaves their epoch out. */
  private LogPosition move(int partition, OffsetAndMetadata to) {
    return positions.merge(
        partition,
        new LogPosition(to.offset(), to.leaderEpoch().orElse(LogPosition.NO_EPOCH)),
        (before, after) -> before.offset() == after.offset() ? before : after);
  }

  /** Given an epoch, the client asks the leader whether the log still leads to this offset. */
  private static OffsetAndMetadata toKafka(LogPosition position) {
    Optional<Integer> epoch =
        Optional.of(position.epoch()).filter(known -> known != LogPosition.NO_EPOCH);
    return new OffsetAndMetadata(position.offset(), epoch, "");
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(spec.topic(), number);
  }

  /** Returns at once. The clients close when any fetch has ended. */
  @Override
  public void close() {
    thread.execute(() -> {
      watch.close();
      closeConsumer();
    });
    thread.shutdown();
  }
}
