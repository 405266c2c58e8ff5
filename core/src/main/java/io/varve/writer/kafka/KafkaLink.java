package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.input.KafkaSettings;
import io.varve.timeline.StreamSpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to the brokers of one topic, and what they last said about it. Kafka's own network
 * client does the logins, versions and reconnects. Nothing happens outside {@link #poll}, and all
 * calls must come from one thread.
 */
final class KafkaLink implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(5);
  static final Duration RETRY = Duration.ofMillis(100);

  static final int MAX_FETCH_BYTES = 2 << 20;

  /** How long a replica that has frozen holds up a look at the topic. */
  private static final Duration WAIT_FOR_REPLICAS = Duration.ofSeconds(2);

  private static final Duration DOUBT_EVERY = Duration.ofSeconds(2);

  /** A leader that is this late with an answer is no better to ask than any other broker. */
  private static final Duration OVERDUE = Duration.ofSeconds(1);

  /** How long a broker that is not needed may hold things up. A backfill's cut is still in time. */
  private static final Duration BRIEFLY = Duration.ofMillis(200);

  private final String topic;
  private final ConsumerConfig config;
  private final Set<String> chosen;
  private final Metadata metadata;
  private final Metrics metrics = new Metrics();
  private final ReadMemory.Account memory;
  private final ReplyLimit limit;
  private final boolean allowsGaps;
  private final Connections connections;
  private final NetworkClient client;

  private final SecondOpinions opinions;
  private final Pauses pauses = new Pauses();
  private final Pauses.Chore doubts = pauses.new Chore();
  private final Pauses.Chore refreshes = pauses.new Chore();
  private boolean refreshing;

  /** Time in polls only, since a task that has paused gives the brokers no chance to answer. */
  private long waitedMillis;

  /** How long a broker may hold the latest request, behind which others wait. */
  private int lastHoldMillis;

  /** For questions whose answers hold no records. */
  KafkaLink(StreamSpec spec) {
    this(spec, ReadMemory.unlimited());
  }

  KafkaLink(StreamSpec spec, ReadMemory.Account memory) {
    this.memory = memory;
    limit = new ReplyLimit(memory);
    allowsGaps = Boolean.parseBoolean(spec.consumer().get(KafkaSettings.ALLOW_GAPS));
    topic = spec.topic();
    config = configOf(spec);
    chosen = spec.consumer().keySet();
    LogContext log = new LogContext("[" + topic + "] ");
    metadata =
        new Metadata(
            config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
            config.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            config.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
            log,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return new MetadataRequest.Builder(List.of(spec.topic()), false);
          }
        };
    metadata.addClusterUpdateListener(_ -> refreshing = false);
    ClientUtils.maybeBootstrapMetadataSynchronously(
        config, config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG), metadata);
    connections = NetworkClients.connections(config, metrics, limit, log);
    client = NetworkClients.open(config, metadata, connections, this::responsiveLeader, log);
    opinions = new SecondOpinions(this, metadata);
  }

  /**
   * Kafka's client would ask its least busy connection, and wait for that one alone. While leaders
   * hold fetches, that is a follower's, which may have frozen unnoticed.
   */
  private Optional<Node> responsiveLeader() {
    List<String> overdue = connections.silentFor(OVERDUE.toMillis());
    return metadata.fetch().availablePartitionsForTopic(topic).stream()
        .map(PartitionInfo::leader)
        .distinct()
        .filter(leader -> connections.isChannelReady(leader.idString()))
        .filter(leader -> !overdue.contains(leader.idString()))
        .min(
            Comparator.comparing((Node leader) -> pauses.isPaused(leader.idString()))
                .thenComparingInt(leader -> client.inFlightRequestCount(leader.idString())));
  }

  private static ConsumerConfig configOf(StreamSpec spec) {
    Map<String, Object> config = new HashMap<>();
    config.put("client.id", "varve");
    config.put("key.deserializer", ByteArrayDeserializer.class);
    config.put("value.deserializer", ByteArrayDeserializer.class);
    config.put("max.partition.fetch.bytes", MAX_FETCH_BYTES);
    config.put("receive.buffer.bytes", -1);
    config.putAll(KafkaSettings.chosen(spec.consumer()));
    return new ConsumerConfig(config);
  }

  String topic() {
    return topic;
  }

  ReadMemory.Account memory() {
    return memory;
  }

  long receivingBytes() {
    return connections.receivingBytes();
  }

  boolean allowsGaps() {
    return allowsGaps;
  }

  ConsumerConfig config() {
    return config;
  }

  /** The stream's own value of a setting, or else the given one. */
  int chosen(String setting, int otherwise) {
    return chosen.contains(setting) ? config.getInt(setting) : otherwise;
  }

  /** All zeros with brokers that have no topic ids. */
  Uuid topicId() {
    return cluster().topicId(topic);
  }

  int partitionCount() {
    Integer count = cluster().partitionCountForTopic(topic);
    if (count == null) {
      throw new UnknownTopicOrPartitionException();
    }
    return count;
  }

  /** The client knows nothing at first, and forgets all when it has lost every broker. */
  private Cluster cluster() {
    while (metadata.fetch().isBootstrapConfigured()) {
      awaitRefresh();
    }
    return metadata.fetch();
  }

  Metadata.LeaderAndEpoch leaderOf(int partition) {
    return metadata.currentLeader(new TopicPartition(topic, partition));
  }

  /** Goes by what it last heard. */
  boolean isInSync(int partition, int broker) {
    PartitionInfo info = metadata.fetch().partition(new TopicPartition(topic, partition));
    return info != null && Stream.of(info.inSyncReplicas()).anyMatch(node -> node.id() == broker);
  }

  /** What to tell of a partition about which no broker answers. */
  String whyUnserved(int partition) {
    Node leader = cluster().leaderFor(new TopicPartition(topic, partition));
    return leader == null || leader.isEmpty()
        ? "partition %d has no leader.".formatted(partition)
        : "the leader of partition %d does not answer at %s:%d."
            .formatted(partition, leader.host(), leader.port());
  }

  @Nullable Node broker(int id) {
    return metadata.fetch().nodeById(id);
  }

  Pauses pauses() {
    return pauses;
  }

  /** As {@link #refreshNow}, unless a quota is better spent on fetches. */
  void refresh() {
    if (refreshes.claim(Duration.ZERO)) {
      refreshNow();
    }
  }

  /** Asks about the topic anew. Polls fail if no broker answers in time. */
  void refreshNow() {
    if (!refreshing) {
      refreshing = true;
      metadata.requestUpdate(false);
      waitedMillis = 0;
    }
  }

  /** Tells how soon to call it again. */
  Duration refreshIfOlderThan(Duration age) {
    Duration left = age.minusMillis(Time.SYSTEM.milliseconds() - metadata.lastSuccessfulUpdate());
    if (left.isPositive()) {
      return left;
    }
    refresh();
    return age;
  }

  void awaitRefresh() {
    refreshNow();
    while (refreshing) {
      poll(RETRY);
    }
  }

  /** Has the next polls ask some replica for a {@link SecondOpinions second opinion}, if due. */
  void doubtLeaders() {
    if (doubts.claim(DOUBT_EVERY)) {
      opinions.askOne();
      opinions.advance();
    }
  }

  /**
   * Takes up any later leader that a replica knows of, and gives those in sync that did not say.
   *
   * @param widely whether to wait also for brokers that could only know of an unclean election
   */
  List<Node> confirmLeaders(boolean widely) {
    return confirmLeaders(widely, WAIT_FOR_REPLICAS);
  }

  /** The same, widely, but only replicas in sync are waited for long. */
  List<Node> confirmLeadersBriefly() {
    return confirmLeaders(true, BRIEFLY);
  }

  /** Whether some broker that was asked who leads may still answer. */
  boolean awaitsOpinions() {
    return opinions.pending().findAny().isPresent();
  }

  private List<Node> confirmLeaders(boolean widely, Duration forOthers) {
    long since = Clock.SYSTEM.nanos();
    opinions.askAll();
    if (widely) {
      opinions.askOutsiders();
    }
    opinions.advance();
    while (opinions
        .pending()
        .anyMatch(broker ->
            !isLate(
                broker,
                since,
                opinions.missing().contains(broker) ? WAIT_FOR_REPLICAS : forOthers))) {
      poll(RETRY);
    }
    return opinions.missing();
  }

  /** Whether a broker has had that long to answer, since then and since its latest pause. */
  boolean isLate(Node broker, long sinceNanos, Duration limit) {
    return pauses.waitedFor(broker.idString(), sinceNanos).compareTo(limit) > 0;
  }

  /** The next poll ends the broker's open requests, as if the connection had broken. */
  void hangUp(int broker) {
    client.disconnect(Integer.toString(broker));
  }

  boolean hasFailed(Node broker) {
    return client.connectionFailed(broker);
  }

  /** Whether a request can be sent now. If not, it starts to connect. */
  boolean isReady(Node broker) {
    return client.ready(broker, Time.SYSTEM.milliseconds());
  }

  /** The number of the connection to a broker that {@link #isReady}. */
  long connectionTo(Node broker) {
    return connections.numberOf(broker.idString());
  }

  /**
   * Sends to a broker that {@link #isReady}. A poll completes the answer, which has no body if the
   * connection broke.
   *
   * @param holdMillis how long the request lets the broker wait
   */
  CompletableFuture<ClientResponse> send(
      Node broker, AbstractRequest.Builder<?> request, int holdMillis) {
    connections.allowHold(broker.idString(), holdMillis);
    lastHoldMillis = holdMillis;
    pauses.countFetch();
    return sendAside(broker, request);
  }

  /** As {@link #send}, for a question that may queue behind a fetch which the broker holds. */
  CompletableFuture<ClientResponse> sendAside(Node broker, AbstractRequest.Builder<?> request) {
    CompletableFuture<ClientResponse> answer = new CompletableFuture<>();
    long now = Time.SYSTEM.milliseconds();
    client.send(
        client.newClientRequest(
            broker.idString(), request, now, true, NetworkClients.NO_TIMEOUT, answer::complete),
        now);
    return answer;
  }

  /** A broker is not ready for another request until the last has been written. */
  void flush() {
    poll(Duration.ZERO);
  }

  /** Waits until something arrives, at most this long. */
  void poll(Duration wait) {
    long start = Time.SYSTEM.milliseconds();
    for (ClientResponse answer : client.poll(pauses.shorten(wait).toMillis(), start)) {
      if (answer.versionMismatch() != null) {
        throw answer.versionMismatch();
      }
    }
    hearPauses();
    limit.check();
    metadata.maybeThrowAnyException();
    opinions.advance();
    long waited = Math.clamp(Time.SYSTEM.milliseconds() - start, 0, wait.toMillis());
    connections.listen(
        waited, broker -> client.hasInFlightRequests(broker) && !pauses.isPaused(broker));
    connections
        .silentFor(config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG))
        .forEach(client::disconnect);
    if (!refreshing) {
      return;
    }
    // The answer may be queued behind a long one, which is no reason to start that one again.
    boolean queued =
        connections.isReceiving() && connections.silentFor(TIMEOUT.toMillis()).isEmpty();
    waitedMillis = pauses.anyIsPaused() ? 0 : waitedMillis + (queued ? 0 : waited);
    if (waitedMillis >= BRIEFLY.toMillis() && metadata.fetch().isBootstrapConfigured()) {
      // The client would wait for the one that it picked, but takes any that becomes ready.
      metadata.fetch().nodes().forEach(this::isReady);
    }
    if (waitedMillis > TIMEOUT.toMillis() + lastHoldMillis) {
      throw new KafkaException(
          "Kafka does not answer at %s, with security.protocol %s."
              .formatted(
                  String.join(",", config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)),
                  NetworkClients.protocolOf(config)));
    }
  }

  /** The client sees them in the answers to its own requests too. It knows a broker by its id. */
  private void hearPauses() {
    long now = Time.SYSTEM.milliseconds();
    for (KafkaChannel channel : connections.channels()) {
      Node broker = new Node(Integer.parseInt(channel.id()), "", 0);
      pauses.hear(channel.id(), Duration.ofMillis(client.throttleDelayMs(broker, now)));
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
