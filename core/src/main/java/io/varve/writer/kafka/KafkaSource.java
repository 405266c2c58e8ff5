package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Pools;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi.TopicCut;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.ReadSpan;
import io.varve.writer.kafka.Fetcher.Pace;
import io.varve.writer.kafka.ReadMemory.Stage;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.Sighting;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka topic, read on a thread of its own with no consumer group.
 *
 * <p>It sends its own fetches, because Kafka's consumer inflates each record whole before anyone
 * can refuse it. After any failure it starts again from new connections.
 */
public final class KafkaSource implements RecordSource {
  private static final Duration MAX_SILENCE = Duration.ofSeconds(1);

  /** More than a lightly loaded task gets in a chunk period, so that the period sets the pace. */
  private static final int MIN_FETCH_BYTES = 512 << 10;

  /**
   * After a read that found nothing, the broker answers with the first record, and seldom before.
   * Sightings wait behind it, so no setting makes it longer.
   */
  private static final Duration QUIET_HOLD = Duration.ofSeconds(1);

  /** Kafka 3.6 and 3.7 give up a read from tiered storage that outlasts the fetch's hold. */
  private static final Duration REMOTE_HOLD = Duration.ofSeconds(2);

  /**
   * What a byte of rows takes until it is committed: itself, and its copies for stores and files.
   */
  private static final int COMMITTING_FACTOR = 4;

  /** How long a small reply waits for those of other brokers. Each chunk costs every store. */
  private static final Duration GATHERING = Duration.ofMillis(10);

  /** New leaders, and brokers that have all gone silent, are looked for this often. */
  private static final Duration REFRESH_PERIOD = Duration.ofMillis(1_500);

  private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

  private final StreamSpec spec;
  private final Duration chunkPeriod;
  private final ExecutorService thread;
  private final LogEnds ends;
  private final ReadSpans spans = new ReadSpans();
  private final ReadMemory.Account memory;

  /** When the last call ended, or null during one. */
  private volatile @Nullable Long idleSinceNanos;

  private @Nullable KafkaLink link;
  private @Nullable Fetcher fetcher;
  private @Nullable UnknownEnds unknown;
  private @Nullable String toldUnserved;
  private volatile @Nullable Sighting sighting;
  private volatile Duration throttled = Duration.ZERO;
  private volatile boolean struggling;
  private boolean quiet;
  private long readAtNanos = Clock.SYSTEM.nanos();

  /** Kafka's client asks for OAuth tokens only at URLs that the process has listed, with commas. */
  public static void allowOauthUrls(String urls) {
    System.setProperty(ALLOWED_URLS, urls);
  }

  /** Takes over an executor of one thread. */
  public KafkaSource(
      ExecutorService thread, StreamSpec spec, Duration chunkPeriod, ReadMemory budget) {
    this.spec = spec;
    this.chunkPeriod = chunkPeriod;
    this.thread = thread;
    ends = new LogEnds(spec, chunkPeriod);
    memory = budget.open(this::dropRepliesIfPaused);
  }

  /** A task may pause for good, and its replies can be fetched again. */
  private void dropRepliesIfPaused() {
    Long since = idleSinceNanos;
    if (since != null && Clock.SYSTEM.nanos() - since > ReadMemory.PATIENCE.toNanos()) {
      thread.execute(this::disconnect);
    }
  }

  @Override
  public void holdOnly(long bytes) {
    memory.keep(Stage.CHUNK, bytes * COMMITTING_FACTOR);
  }

  @Override
  public CompletableFuture<Topic> describe() {
    return onThread(() -> new TopicWatch(link()).describe(false));
  }

  @Override
  public CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from) {
    return onThread(() -> read(topic, from));
  }

  @Override
  public @Nullable Sighting sighting() {
    return sighting;
  }

  /**
   * Where partitions end, no earlier than now. If Kafka does not tell, the future may never
   * complete, so the caller must complete it in the end.
   */
  public CompletableFuture<Map<Integer, Long>> ends(Collection<Integer> partitions) {
    return ends.ask(partitions);
  }

  @Override
  public Duration receiving() {
    return memory.sinceFirstNeed();
  }

  @Override
  public Duration throttled() {
    return throttled;
  }

  @Override
  public Map<Integer, Long> heardEnds() {
    return ends.heard();
  }

  @Override
  public void recall(Map<Integer, ReadSpan> earlier) {
    spans.recall(earlier);
  }

  @Override
  public Map<Integer, ReadSpan> spans() {
    return spans.all();
  }

  /** Whether some broker failed to answer when last asked. Any thread may call it. */
  public boolean struggles() {
    return struggling;
  }

  /**
   * Succeeds if the leader of each of the topic's partitions answers on a new connection.
   *
   * @param certain whether all their replicas must confirm that they still lead
   */
  public static CompletableFuture<Topic> probe(StreamSpec spec, boolean certain) {
    return ask(spec, watch -> TopicWatch.whole(watch.describe(certain)));
  }

  /** Where to cut the topic for a backfill whose request has just come. */
  public static CompletableFuture<TopicCut> cut(StreamSpec spec) {
    return ask(spec, watch -> new CutFinder(watch).find());
  }

  private static <T> CompletableFuture<T> ask(StreamSpec spec, Function<TopicWatch, T> question) {
    var source =
        new KafkaSource(
            Pools.fixed("kafka-probe", 1), spec, MAX_SILENCE, new ReadMemory(Long.MAX_VALUE));
    return source
        .onThread(() -> question.apply(new TopicWatch(source.link())))
        .whenComplete((_, _) -> source.close());
  }

  private <T> CompletableFuture<T> onThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          idleSinceNanos = null;
          memory.forgetNeeds();
          holdOnly(0);
          try {
            return work.get();
          } catch (RuntimeException | LinkageError failure) {
            struggling = true;
            disconnect();
            // The cause is left out, because the client's messages can quote a login's settings.
            throw new VarveException(ErrorCode.UNAVAILABLE, complaint(why(failure)));
          } finally {
            idleSinceNanos = Clock.SYSTEM.nanos();
          }
        },
        thread);
  }

  private KafkaLink link() {
    if (link == null) {
      link = new KafkaLink(spec, memory);
    }
    return link;
  }

  private Fetch read(Topic topic, SortedMap<Integer, LogPosition> all) {
    SortedMap<Integer, LogPosition> from = new TreeMap<>();
    SortedMap<Integer, LogPosition> others = new TreeMap<>();
    all.forEach((partition, position) ->
        (topic.ranges().get(partition).known() ? from : others).put(partition, position));
    if (fetcher != null && !fetcher.standsAt(from)) {
      disconnect();
    }
    KafkaLink brokers = link();
    long deadline =
        Clock.SYSTEM.nanos() + (quiet ? QUIET_HOLD : MAX_SILENCE.plus(chunkPeriod)).toNanos();
    while (new TopicWatch(brokers).matches(topic)) {
      if (fetcher == null || unknown == null) {
        fetcher =
            new Fetcher(brokers, new Lookout(brokers, topic, seen -> sighting = seen), from, spans);
        unknown = new UnknownEnds(brokers, others);
      }
      if (unknown.anyIsBack()) {
        break;
      }
      String unserved = whyUnserved(brokers, fetcher, unknown);
      if (!Objects.equals(unserved, toldUnserved)) {
        toldUnserved = unserved;
        return new Unserved(unserved);
      }
      Fetch found = collect(brokers, topic, fetcher);
      long left = deadline - Clock.SYSTEM.nanos();
      if (found != null || left <= 0) {
        quiet = found == null;
        return found == null ? new Records(List.of(), Map.of(), Map.of()) : found;
      }
      left = Math.min(left, brokers.refreshIfOlderThan(REFRESH_PERIOD).toNanos());
      brokers.doubtLeaders();
      // The extra moment lets a held fetch and this read end in one wake-up.
      fetcher.exchange(
          pace(brokers, fetcher), unknown.patience(Duration.ofNanos(left).plus(KafkaLink.RETRY)));
      gather(fetcher);
      throttled = throttled.plus(brokers.pauses().takeTotal());
      struggling = fetcher.struggles() || !others.isEmpty();
      ends.hear(fetcher.cursors(), !quiet && others.isEmpty());
    }
    disconnect();
    return new TopicChanged();
  }

  /** Brokers hold a task's fetches until the same moment, so their replies can make one chunk. */
  private void gather(Fetcher open) {
    if (open.cursors().stream().anyMatch(PartitionCursor::hasRecords)
        && memory.held(Stage.REPLY) < MIN_FETCH_BYTES) {
      open.gather(Clock.SYSTEM.nanos() + GATHERING.toNanos());
    }
  }

  /** The time that the task took since the last chunk counts towards the next one's period. */
  private Pace pace(KafkaLink brokers, Fetcher open) {
    Duration rest = chunkPeriod.minusNanos(Clock.SYSTEM.nanos() - readAtNanos);
    Duration hold = quiet ? QUIET_HOLD : rest.isPositive() ? rest : chunkPeriod;
    int millis =
        brokers.chosen(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, (int) Math.max(1, hold.toMillis()));
    return new Pace(
        open.isKeptWaiting()
            ? Math.max(millis, (int) REMOTE_HOLD.toMillis())
            : Math.min(millis, (int) QUIET_HOLD.toMillis()),
        brokers.chosen(
            ConsumerConfig.FETCH_MIN_BYTES_CONFIG,
            quiet ? 1 : MIN_FETCH_BYTES * RecordSource.breadth(open.cursors().size())));
  }

  /** What has arrived, or null if nothing has. */
  private @Nullable Fetch collect(KafkaLink brokers, Topic topic, Fetcher open) {
    for (PartitionCursor cursor : open.cursors()) {
      if (cursor.loss() != null) {
        return explain(brokers, topic, cursor);
      }
    }
    long start = Clock.SYSTEM.nanos();
    Records records = harvest(open.cursors());
    open.freeMemory();
    if (records.next().isEmpty()) {
      holdOnly(0);
      return null;
    }
    readAtNanos = start;
    if (!memory.isContended()
        && open.cursors().stream().anyMatch(cursor -> cursor.position().offset() < cursor.end())) {
      // On a backlog, the broker works on the next fetch while the task decodes this one.
      open.exchange(pace(brokers, open), Duration.ZERO);
    }
    return records;
  }

  private Records harvest(List<PartitionCursor> cursors) {
    Harvest harvest = new Harvest(memory, cursors.size());
    Map<Integer, LogPosition> next = new TreeMap<>();
    Map<Integer, Long> ends = new TreeMap<>();
    for (PartitionCursor cursor : cursors) {
      LogPosition before = cursor.position();
      harvest.startPartition();
      cursor.readInto(harvest);
      boolean moved = !cursor.position().equals(before);
      if (moved) {
        next.put(cursor.partition(), cursor.position());
      }
      // A full chunk has few of a task's partitions, and all the others' records wait too.
      if (moved || cursor.end() > cursor.position().offset()) {
        ends.put(cursor.partition(), Math.max(cursor.end(), cursor.position().offset()));
      }
    }
    return new Records(harvest.records(), next, ends);
  }

  /** Epochs and ranges are asked for by the topic's name, so its id is confirmed afterwards. */
  private Fetch explain(KafkaLink brokers, Topic topic, PartitionCursor cursor) {
    TopicWatch watch = new TopicWatch(brokers);
    Fetch loss =
        switch (Objects.requireNonNull(cursor.loss())) {
          case PartitionCursor.CutBack cut ->
              new Diverged(cursor.partition(), cut.offset(), cut.exact(), cut.elected());
          case PartitionCursor.Disordered _ -> new Disordered(cursor.partition());
          case PartitionCursor.Stranger stranger ->
              new Stranger(cursor.partition(), stranger.offset());
          case PartitionCursor.Gone gone -> confirmGone(watch, cursor, gone);
        };
    brokers.awaitRefresh();
    boolean same = watch.matches(topic);
    disconnect();
    return same ? loss : new TopicChanged();
  }

  /**
   * A tiered broker may deny an offset for a moment, while it deletes its local copy. If the log
   * was cut and has regrown instead, the next connection finds another record before the position.
   */
  private static Fetch confirmGone(
      TopicWatch watch, PartitionCursor cursor, PartitionCursor.Gone gone) {
    Map<Integer, OffsetRange> ranges = watch.ranges(List.of(cursor.partition()));
    OffsetRange held = ranges.get(cursor.partition());
    LogPosition wanted = cursor.position();
    if (!gone.ofEpoch()
        && held != null
        && held.earliest() < wanted.offset()
        && wanted.offset() <= held.latest()
        && wanted.print() != LogPosition.Trace.NO_PRINT) {
      throw new KafkaException(
          "the broker lists offset %d of partition %d, but does not send it."
              .formatted(wanted.offset(), cursor.partition()));
    }
    return new OutOfRange(ranges);
  }

  private @Nullable String whyUnserved(KafkaLink brokers, Fetcher open, UnknownEnds untold) {
    OptionalInt first =
        open.cursors().stream()
            .filter(PartitionCursor::isUnserved)
            .mapToInt(PartitionCursor::partition)
            .min();
    String why = first.isEmpty() ? open.whyDamaged() : brokers.whyUnserved(first.getAsInt());
    why = why == null ? untold.why() : why;
    return why == null ? null : complaint(why);
  }

  private String complaint(String why) {
    return "Topic " + spec.topic() + " can't be read: " + why;
  }

  private String why(Throwable failure) {
    Throwable deeper = failure.getCause();
    if (failure instanceof UnknownTopicOrPartitionException) {
      return "it does not exist.";
    }
    if (String.valueOf(failure.getMessage()).contains(ALLOWED_URLS)) {
      return "its OAuth URL is not in the writers' setting writer.oauthUrls.";
    }
    if (deeper != null) {
      return why(deeper);
    }
    boolean aboutLogin =
        spec.consumer().containsKey("sasl.jaas.config")
            && failure instanceof IllegalArgumentException;
    return aboutLogin
        ? "the setting sasl.jaas.config is not valid."
        : String.valueOf(failure.getMessage());
  }

  private void disconnect() {
    try (KafkaLink _ = link;
        Fetcher _ = fetcher) {
      link = null;
      fetcher = null;
      unknown = null;
      quiet = false;
    } finally {
      memory.keep(Stage.REPLY, 0);
      memory.keep(Stage.BLOCK, 0);
    }
  }

  /** Returns at once. The connections close when any fetch has ended. */
  @Override
  public void close() {
    memory.close();
    ends.close();
    thread.execute(this::disconnect);
    thread.shutdown();
  }
}
