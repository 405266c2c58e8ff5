package io.varve.writer.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One broker's view of a topic of two partitions, which a test sets. Every broker has both. */
final class ScriptedBroker implements AutoCloseable {
  static final String TOPIC = "topic";
  private static final Uuid TOPIC_ID = new Uuid(1, 1);

  volatile int leader;
  volatile int epoch;
  volatile long end = 1;
  volatile boolean hangsUp;

  /** It keeps its connections, and answers nothing. */
  volatile boolean frozen;

  /** The brokers that it knows to be out of sync, and those whose addresses it has forgotten. */
  volatile Set<Integer> lagging = Set.of();

  volatile Set<Integer> fenced = Set.of();
  volatile boolean withholdsEndOfPartition0;
  volatile int partitions = 2;

  /** A reply is full once so many partitions have records in it. */
  volatile int partitionsInAReply = Integer.MAX_VALUE;

  /** Where an open transaction begins. */
  volatile long openFrom = Long.MAX_VALUE;

  /** The time of every record, so that changing it puts other records in their place. */
  volatile long recordMillis;

  /** The replica to which it sends readers, or a negative number. */
  volatile int nearest = -1;

  /** Whether it holds a fetch that finds nothing for as long as that asks. */
  volatile boolean holds;

  final AtomicInteger connections = new AtomicInteger();
  final AtomicInteger pauses = new AtomicInteger();
  final AtomicInteger fetches = new AtomicInteger();

  /** Answers a request of this kind with a pause, during which it reads no other, as Kafka does. */
  final Map<ApiKeys, Duration> throttles = new ConcurrentHashMap<>();

  volatile boolean pausesOnce;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> clients = new CopyOnWriteArrayList<>();
  private final List<ScriptedBroker> cluster;

  /** It joins the cluster, and its place there is its id. */
  ScriptedBroker(List<ScriptedBroker> cluster) throws IOException {
    this.cluster = cluster;
    cluster.add(this);
    Thread.startVirtualThread(this::serve);
  }

  String address() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  private void serve() {
    try (Socket client = listener.accept()) {
      clients.add(client);
      connections.incrementAndGet();
      Thread.startVirtualThread(this::serve);
      var in = new DataInputStream(client.getInputStream());
      while (!hangsUp) {
        ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        if (frozen) {
          continue;
        }
        RequestHeader asked = RequestHeader.parse(bytes);
        var request =
            AbstractRequest.parseRequest(
                    asked.apiKey(), asked.apiVersion(), new ByteBufferAccessor(bytes))
                .request;
        var header = asked.toResponseHeader();
        Duration pause = throttles.getOrDefault(asked.apiKey(), Duration.ZERO);
        if (pause.isPositive()) {
          pauses.incrementAndGet();
          throttles.keySet().removeIf(_ -> pausesOnce);
        }
        ApiMessage answer = answer(request.data(), (int) pause.toMillis());
        ByteBuffer reply =
            RequestUtils.serialize(
                header.data(), header.headerVersion(), answer, asked.apiVersion());
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + reply.remaining());
        client.getOutputStream().write(frame.putInt(reply.remaining()).put(reply).array());
        Thread.sleep(pause);
      }
    } catch (IOException | InterruptedException _) {
      // One side has hung up.
    }
  }

  private ApiMessage answer(ApiMessage request, int pause) {
    return switch (request) {
      case MetadataRequestData _ -> metadata().setThrottleTimeMs(pause);
      case ListOffsetsRequestData asked -> offsets(asked).setThrottleTimeMs(pause);
      case FetchRequestData _ when pause > 0 -> new FetchResponseData().setThrottleTimeMs(pause);
      case FetchRequestData asked -> records(asked);
      case OffsetForLeaderEpochRequestData asked -> epochEnds(asked);
      default ->
          new ApiVersionsResponseData()
              .setApiKeys(ApiVersionsResponse.brokerApiVersions(ListenerType.BROKER, false, false));
    };
  }

  private MetadataResponseData metadata() {
    var reply = new MetadataResponseData();
    for (ScriptedBroker each : cluster) {
      if (fenced.contains(cluster.indexOf(each))) {
        continue;
      }
      reply
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(cluster.indexOf(each))
                  .setHost(each.listener.getInetAddress().getHostAddress())
                  .setPort(each.listener.getLocalPort()));
    }
    List<Integer> ids = cluster.stream().map(cluster::indexOf).toList();
    var topic =
        new MetadataResponseData.MetadataResponseTopic().setName(TOPIC).setTopicId(TOPIC_ID);
    int toldEpoch = epoch; // Read first, since a test sets it last.
    for (int partition = 0; partition < partitions; partition++) {
      topic
          .partitions()
          .add(
              new MetadataResponseData.MetadataResponsePartition()
                  .setPartitionIndex(partition)
                  .setLeaderId(leader)
                  .setLeaderEpoch(toldEpoch)
                  .setReplicaNodes(ids)
                  .setIsrNodes(ids.stream().filter(id -> !lagging.contains(id)).toList()));
    }
    reply.topics().add(topic);
    return reply;
  }

  private ListOffsetsResponseData offsets(ListOffsetsRequestData request) {
    var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(TOPIC);
    long last = request.isolationLevel() == 0 ? end : stableEnd();
    for (var asked : request.topics().getFirst().partitions()) {
      boolean latest = asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP;
      boolean withheld = latest && asked.partitionIndex() == 0 && withholdsEndOfPartition0;
      long start = asked.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP ? 0 : -1;
      topic
          .partitions()
          .add(
              new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                  .setPartitionIndex(asked.partitionIndex())
                  .setErrorCode((withheld ? Errors.OFFSET_NOT_AVAILABLE : Errors.NONE).code())
                  .setLeaderEpoch(epoch)
                  .setOffset(latest ? last : start));
    }
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  /** Its records have no epoch, so the earlier ones all end at 0. */
  private static ApiMessage epochEnds(OffsetForLeaderEpochRequestData request) {
    var topic = new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult().setTopic(TOPIC);
    for (var asked : request.topics().find(TOPIC).partitions()) {
      topic
          .partitions()
          .add(
              new OffsetForLeaderEpochResponseData.EpochEndOffset()
                  .setPartition(asked.partition())
                  .setLeaderEpoch(asked.leaderEpoch())
                  .setEndOffset(0));
    }
    var reply = new OffsetForLeaderEpochResponseData();
    reply.topics().add(topic);
    return reply;
  }

  private long stableEnd() {
    return Math.min(end, openFrom);
  }

  private ApiMessage records(FetchRequestData request) {
    fetches.incrementAndGet();
    boolean nothing =
        request.topics().getFirst().partitions().stream()
            .allMatch(asked -> asked.fetchOffset() >= stableEnd());
    LockSupport.parkNanos(Duration.ofMillis(holds && nothing ? request.maxWaitMs() : 20).toNanos());
    var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC_ID);
    for (var asked : request.topics().getFirst().partitions()) {
      boolean full = topic.partitions().size() >= partitionsInAReply;
      topic
          .partitions()
          .add(
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(asked.partition())
                  .setHighWatermark(end)
                  .setLastStableOffset(stableEnd())
                  .setPreferredReadReplica(nearest)
                  .setRecords(
                      full || asked.fetchOffset() < 0 || asked.fetchOffset() >= stableEnd()
                          ? MemoryRecords.EMPTY
                          : MemoryRecords.withRecords(
                              asked.fetchOffset(),
                              Compression.NONE,
                              -1,
                              new SimpleRecord(recordMillis, new byte[1]))));
    }
    return new FetchResponseData().setResponses(List.of(topic));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    dropConnections();
  }

  void dropConnections() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }
}
