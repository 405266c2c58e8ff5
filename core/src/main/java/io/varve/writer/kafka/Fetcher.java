package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.kafka.ReadMemory.Stage;
import io.varve.writer.source.RecordSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request open at each broker for the partitions that it serves, so that a broker which
 * is down holds up no other. Fetches name the topic by its id, and never reach a recreated one.
 */
final class Fetcher implements AutoCloseable, PartitionCursor.Leader {
  /** Earlier ones name the topic, so a recreated one would be read from the old one's offsets. */
  private static final short FIRST_VERSION_BY_ID = 13;

  private static final Duration SLOW_ANSWER = Duration.ofSeconds(1);

  /** How long a broker holds a fetch, unless it has that many bytes. */
  record Pace(int holdMillis, int bytes) {}

  private record Request(
      Node broker,
      Map<Integer, PartitionCursor> cursors,
      long sentAtNanos,
      Pace pace,
      CompletableFuture<ClientResponse> answer) {}

  private final KafkaLink link;
  private final Uuid topicId;
  private final BufferSupplier buffers = BufferSupplier.create();
  private final Map<Integer, Request> open = new HashMap<>();
  private final Withheld withheld = new Withheld();
  private boolean gapsExpected;

  /** In the order of their turns, since a full reply or chunk leaves the last ones out. */
  private final List<PartitionCursor> cursors = new ArrayList<>();

  private final Lookout lookout;

  Fetcher(KafkaLink link, Lookout lookout, Map<Integer, LogPosition> from, ReadSpans spans) {
    this.link = link;
    this.lookout = lookout;
    topicId = link.topicId();
    from.forEach((partition, position) ->
        cursors.add(new PartitionCursor(partition, position, link, buffers, this, spans)));
  }

  /** No reason is remembered, so that a stream goes on once its topic is compacted. */
  @Override
  public @Nullable String whyNoGaps(int partition) {
    String why =
        gapsExpected || link.allowsGaps() ? null : new TopicWatch(link).whyNoGaps(partition);
    gapsExpected = why == null;
    return why;
  }

  @Override
  public long firstFrom(int partition, long millis) {
    return new TopicWatch(link).firstFrom(partition, millis);
  }

  /** Gives back the memory of the replies and blocks that have been read to their end. */
  void freeMemory() {
    if (!link.memory().holdsReplies()) {
      return;
    }
    Set<byte[]> replies = Collections.newSetFromMap(new IdentityHashMap<>());
    long replyBytes = link.receivingBytes();
    long blockBytes = 0;
    for (PartitionCursor cursor : cursors) {
      FetchedLog log = cursor.fetched();
      if (log != null) {
        replyBytes += replies.add(log.reply()) ? log.reply().length : 0;
        blockBytes += log.blockBytes();
      }
    }
    link.memory().keep(Stage.REPLY, replyBytes);
    link.memory().keep(Stage.BLOCK, blockBytes);
  }

  /** Whether a broker has for a while sent none of the records that it has for a partition. */
  boolean isKeptWaiting() {
    return withheld.isLate(Clock.SYSTEM.nanos());
  }

  List<PartitionCursor> cursors() {
    return cursors;
  }

  @Nullable String whyDamaged() {
    PartitionCursor first = null;
    for (PartitionCursor cursor : cursors) {
      if (cursor.damage() != null && (first == null || cursor.partition() < first.partition())) {
        first = cursor;
      }
    }
    return first == null ? withheld.why() : first.damage();
  }

  boolean standsAt(Map<Integer, LogPosition> from) {
    for (PartitionCursor cursor : cursors) {
      if (!cursor.position().equals(from.get(cursor.partition()))) {
        return false;
      }
    }
    return cursors.size() == from.size();
  }

  /** Asks for what is not asked for yet, and waits at most this long for any broker's answer. */
  void exchange(Pace pace, Duration wait) {
    open.forEach(this::dropIfDeposed);
    lookout.ask(cursors, open::containsKey);
    boolean allAsked = ask(pace);
    Duration longest = allAsked ? wait : KafkaLink.RETRY;
    for (Request request : open.values()) {
      longest =
          Collections.min(
              List.of(longest, Collections.max(List.of(patienceWith(request), KafkaLink.RETRY))));
    }
    hear(wait.compareTo(longest) < 0 ? wait : longest);
  }

  /** How much longer its broker may take before it counts as slow. */
  private Duration patienceWith(Request request) {
    return SLOW_ANSWER
        .plusMillis(request.pace().holdMillis())
        .minus(link.pauses().waitedFor(request.broker().idString(), request.sentAtNanos()));
  }

  /** Waits until then for the brokers that have yet to answer, and asks none again. */
  void gather(long untilNanos) {
    for (long left; !open.isEmpty() && (left = untilNanos - Clock.SYSTEM.nanos()) > 0; ) {
      hear(Duration.ofNanos(left).plusMillis(1));
    }
  }

  private void hear(Duration wait) {
    // Other questions' polls may have brought answers.
    boolean heard =
        lookout.hear() || open.values().stream().anyMatch(request -> request.answer().isDone());
    link.poll(heard ? Duration.ZERO : wait);
    lookout.hear();
    for (var each = open.values().iterator(); each.hasNext(); ) {
      Request request = each.next();
      if (request.answer().isDone()) {
        each.remove();
        receive(request, request.answer().join().responseBody());
      }
    }
    freeMemory();
  }

  /** Whether, as of the last exchange, a broker is slow to answer or out of reach. */
  boolean struggles() {
    return open.values().stream().anyMatch(request -> patienceWith(request).isNegative())
        || cursors.stream().anyMatch(PartitionCursor::lacksBroker);
  }

  /** A broker that has frozen would keep its partitions until a timeout, if only as a follower. */
  private void dropIfDeposed(int broker, Request request) {
    if (Clock.SYSTEM.nanos() - request.sentAtNanos() > SLOW_ANSWER.toNanos()
        && (link.broker(broker) == null
            || request.cursors().values().stream().anyMatch(PartitionCursor::hasNewLeader))) {
      link.hangUp(broker);
    }
  }

  private boolean ask(Pace pace) {
    boolean allAsked = true;
    Map<Node, List<PartitionCursor>> byBroker = new HashMap<>();
    for (PartitionCursor cursor : cursors) {
      if (!isAsked(cursor)) {
        Node broker = cursor.broker();
        if (broker == null || open.containsKey(broker.id()) || !link.isReady(broker)) {
          allAsked = false;
        } else {
          cursor.askOver(link.connectionTo(broker));
          byBroker.computeIfAbsent(broker, _ -> new ArrayList<>()).add(cursor);
        }
      }
    }
    byBroker.forEach((broker, served) -> send(broker, served, pace));
    return allAsked;
  }

  private boolean isAsked(PartitionCursor cursor) {
    for (Request request : open.values()) {
      if (request.cursors().containsKey(cursor.partition())) {
        return true;
      }
    }
    return false;
  }

  /** A broker is not asked while its last answer is being read, which bounds memory. */
  private void send(Node broker, List<PartitionCursor> served, Pace pace) {
    Map<Integer, PartitionCursor> asked = new HashMap<>();
    boolean check = false;
    for (PartitionCursor cursor : served) {
      if (cursor.hasRecords() || cursor.loss() != null) {
        return;
      }
      check |= cursor.needsCheck();
      asked.put(cursor.partition(), cursor);
    }
    long now = Clock.SYSTEM.nanos();
    var answer =
        check
            ? link.send(broker, checkOf(served), 0)
            : link.send(broker, fetchOf(served, pace), pace.holdMillis());
    open.put(broker.id(), new Request(broker, asked, now, pace, answer));
    // Whichever was first in this request is last in the next.
    cursors.remove(served.getFirst());
    cursors.add(served.getFirst());
  }

  private AbstractRequest.Builder<?> checkOf(List<PartitionCursor> served) {
    OffsetForLeaderTopic topic = new OffsetForLeaderTopic().setTopic(link.topic());
    for (PartitionCursor cursor : served) {
      if (cursor.needsCheck()) {
        topic
            .partitions()
            .add(
                new OffsetForLeaderPartition()
                    .setPartition(cursor.partition())
                    .setLeaderEpoch(cursor.position().epoch())
                    .setCurrentLeaderEpoch(cursor.leaderEpoch().orElseThrow()));
      }
    }
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(topic);
    return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
  }

  private AbstractRequest.Builder<?> fetchOf(List<PartitionCursor> served, Pace pace) {
    ConsumerConfig config = link.config();
    FetchTopic topic = new FetchTopic().setTopic(link.topic()).setTopicId(topicId);
    for (PartitionCursor cursor : served) {
      cursor.countFetch();
      topic
          .partitions()
          .add(
              new FetchPartition()
                  .setPartition(cursor.partition())
                  .setFetchOffset(cursor.fetchOffset())
                  .setCurrentLeaderEpoch(cursor.leaderEpoch().orElse(LogPosition.NO_EPOCH))
                  .setPartitionMaxBytes(
                      config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG)));
    }
    FetchRequestData request =
        new FetchRequestData()
            .setMaxWaitMs(pace.holdMillis())
            .setMinBytes(pace.bytes())
            .setMaxBytes(
                link.chosen(
                    ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                    KafkaLink.MAX_FETCH_BYTES * RecordSource.breadth(served.size())))
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
            .setRackId(config.getString(ConsumerConfig.CLIENT_RACK_CONFIG))
            .setTopics(List.of(topic));
    if (topicId.equals(Uuid.ZERO_UUID)) {
      throw new KafkaException("its brokers give it no id, as Kafka 3.1 and later do.");
    }
    return byTopicId(request);
  }

  static AbstractRequest.Builder<?> byTopicId(FetchRequestData request) {
    return new AbstractRequest.Builder<FetchRequest>(
        ApiKeys.FETCH, FIRST_VERSION_BY_ID, ApiKeys.FETCH.latestVersion()) {
      @Override
      public FetchRequest build(short version) {
        return new FetchRequest(request, version);
      }
    };
  }

  private void receive(Request request, @Nullable AbstractResponse answer) {
    Map<Integer, PartitionCursor> asked = request.cursors();
    switch (answer) {
      case FetchResponse fetch when fetch.error() != Errors.NONE ->
          asked.values().forEach(cursor -> cursor.onError(fetch.error()));
      case FetchResponse fetch -> {
        for (var topic : fetch.data().responses()) {
          withheld.hear(
              topic.partitions(),
              partition -> laneOf(asked, partition).fetchOffset(),
              Clock.SYSTEM.nanos());
          for (var each : topic.partitions()) {
            laneOf(asked, each.partitionIndex()).onFetched(each, request.sentAtNanos());
          }
        }
        // Those that a full reply left out come first in the next. The sort keeps their order.
        cursors.sort(
            Comparator.comparing(each -> asked.containsKey(each.partition()) && each.hasRecords()));
      }
      case OffsetsForLeaderEpochResponse check -> {
        for (var topic : check.data().topics()) {
          topic.partitions().forEach(each -> laneOf(asked, each.partition()).onChecked(each));
        }
      }
      case null, default ->
          asked.values().forEach(cursor -> cursor.onError(Errors.NETWORK_EXCEPTION));
    }
  }

  private static PartitionCursor laneOf(Map<Integer, PartitionCursor> asked, int partition) {
    return Objects.requireNonNull(asked.get(partition), "a broker answered for another partition");
  }

  @Override
  public void close() {
    cursors.forEach(PartitionCursor::close);
    buffers.close();
  }
}
