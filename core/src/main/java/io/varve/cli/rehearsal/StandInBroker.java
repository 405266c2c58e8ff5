package io.varve.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.timeline.StreamSpec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType.ListenerType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** As much of a Kafka broker as a stream needs. Its one topic makes up records for each fetch. */
final class StandInBroker implements AutoCloseable {
  private static final int PARTITIONS = 3;
  private static final int RECORDS_A_FETCH = 100;
  private static final int MAX_REQUEST_BYTES = 1 << 16;
  private static final Duration HANG_UP = Duration.ofMillis(500);
  private static final Uuid TOPIC_ID = new Uuid(1, 1);

  private final ServerSocket listener = new ServerSocket(0, 0, Cast.HOST);
  private final List<Thread> serving = new CopyOnWriteArrayList<>();
  private final Supplier<String> values;
  private final Duration fetchTime;
  private final Compression compression;

  StandInBroker(Supplier<String> values, Duration fetchTime) throws IOException {
    this(values, fetchTime, Compression.NONE);
  }

  StandInBroker(Supplier<String> values, Duration fetchTime, Compression compression)
      throws IOException {
    this.compression = compression;
    this.fetchTime = fetchTime;
    this.values = values;
    Thread.ofPlatform().daemon().name("broker").start(this::acceptAndServe);
  }

  /** A stream with a task for each partition. */
  StreamSpec stream() {
    String address = Cast.HOST.getHostAddress() + ":" + listener.getLocalPort();
    return new StreamSpec(
        "made-up",
        Map.of("bootstrap.servers", address),
        "json",
        PARTITIONS,
        StreamSpec.StartAt.EARLIEST);
  }

  private void acceptAndServe() {
    try (Socket client = listener.accept()) {
      serving.add(Thread.currentThread());
      Thread.ofPlatform().daemon().name("broker").start(this::acceptAndServe);
      client.setTcpNoDelay(true);
      var in = new DataInputStream(client.getInputStream());
      while (!listener.isClosed()) {
        byte[] request = new byte[Math.clamp(in.readInt(), 0, MAX_REQUEST_BYTES)];
        in.readFully(request);
        ByteBuffer reply = answer(ByteBuffer.wrap(request));
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + reply.remaining());
        client.getOutputStream().write(frame.putInt(reply.remaining()).put(reply).array());
      }
    } catch (IOException _) {
      // The client has hung up, or the broker is closed.
    }
  }

  private ByteBuffer answer(ByteBuffer bytes) {
    RequestHeader header = RequestHeader.parse(bytes);
    short version = header.apiVersion();
    var parsed =
        AbstractRequest.parseRequest(header.apiKey(), version, new ByteBufferAccessor(bytes));
    ApiMessage body =
        switch (parsed.request.data()) {
          case MetadataRequestData request -> metadata(request);
          case ListOffsetsRequestData request -> offsets(request);
          case FetchRequestData request -> fetch(request);
          default ->
              new ApiVersionsResponseData()
                  .setApiKeys(
                      ApiVersionsResponse.brokerApiVersions(ListenerType.BROKER, false, false));
        };
    var replyHeader = header.toResponseHeader();
    return RequestUtils.serialize(replyHeader.data(), replyHeader.headerVersion(), body, version);
  }

  private MetadataResponseData metadata(MetadataRequestData request) {
    var reply = new MetadataResponseData();
    reply
        .brokers()
        .add(
            new MetadataResponseBroker()
                .setHost(Cast.HOST.getHostAddress())
                .setPort(listener.getLocalPort()));
    List<MetadataResponsePartition> partitions =
        IntStream.range(0, PARTITIONS)
            .mapToObj(n -> new MetadataResponsePartition().setPartitionIndex(n).setLeaderEpoch(0))
            .toList();
    for (var topic : request.topics()) {
      reply
          .topics()
          .add(
              new MetadataResponseTopic()
                  .setName(topic.name())
                  .setTopicId(TOPIC_ID)
                  .setPartitions(partitions));
    }
    return reply;
  }

  private static ListOffsetsResponseData offsets(ListOffsetsRequestData request) {
    var asked = request.topics().getFirst();
    var topic = new ListOffsetsTopicResponse().setName(asked.name());
    for (var partition : asked.partitions()) {
      topic
          .partitions()
          .add(
              new ListOffsetsPartitionResponse()
                  .setPartitionIndex(partition.partitionIndex())
                  .setOffset(0));
    }
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  private FetchResponseData fetch(FetchRequestData request) {
    LockSupport.parkNanos(fetchTime.toNanos());
    var topic = new FetchableTopicResponse().setTopicId(TOPIC_ID);
    for (var asked : request.topics().getFirst().partitions()) {
      SimpleRecord[] records =
          Stream.generate(() -> new SimpleRecord(values.get().getBytes(UTF_8)))
              .limit(RECORDS_A_FETCH)
              .toArray(SimpleRecord[]::new);
      long end = asked.fetchOffset() + records.length;
      topic
          .partitions()
          .add(
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(asked.partition())
                  .setHighWatermark(end)
                  .setLastStableOffset(end)
                  .setRecords(
                      MemoryRecords.withRecords(asked.fetchOffset(), compression, 0, records)));
    }
    return new FetchResponseData().setResponses(List.of(topic));
  }

  /**
   * A client that had not hung up yet would dial the port again, which may be another's by then.
   */
  @Override
  public void close() throws IOException {
    try (listener) {
      for (Thread client : serving) {
        client.join(HANG_UP);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
