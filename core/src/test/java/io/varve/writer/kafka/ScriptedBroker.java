package io.varve.writer.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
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
        ByteBuffer reply =
            RequestUtils.serialize(
                header.data(), header.headerVersion(), answer(request.data()), asked.apiVersion());
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + reply.remaining());
        client.getOutputStream().write(frame.putInt(reply.remaining()).put(reply).array());
      }
    } catch (IOException _) {
      // One side has hung up.
    }
  }

  private ApiMessage answer(ApiMessage request) {
    return switch (request) {
      case MetadataRequestData _ -> metadata();
      case ListOffsetsRequestData asked -> offsets(asked);
      case FetchRequestData asked -> records(asked);
      default ->
          new ApiVersionsResponseData()
              .setApiKeys(ApiVersionsResponse.brokerApiVersions(ListenerType.BROKER, false, false));
    };
  }

  private ApiMessage metadata() {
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
    for (int partition = 0; partition < 2; partition++) {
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

  private ApiMessage offsets(ListOffsetsRequestData request) {
    var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(TOPIC);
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
                  .setOffset(latest ? end : start));
    }
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  private ApiMessage records(FetchRequestData request) {
    LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC_ID);
    for (var asked : request.topics().getFirst().partitions()) {
      topic
          .partitions()
          .add(
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(asked.partition())
                  .setHighWatermark(end)
                  .setLastStableOffset(end)
                  .setRecords(
                      asked.fetchOffset() < 0 || asked.fetchOffset() >= end
                          ? MemoryRecords.EMPTY
                          : MemoryRecords.withRecords(
                              asked.fetchOffset(),
                              Compression.NONE,
                              -1,
                              new SimpleRecord(0, new byte[1]))));
    }
    return new FetchResponseData().setResponses(List.of(topic));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket client : clients) {
      client.close();
    }
  }
}
