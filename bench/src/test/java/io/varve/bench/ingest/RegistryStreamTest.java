package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Avro and Protobuf from a real broker, with their schemas in a registry. */
class RegistryStreamTest extends OnStreams {
  private static final String USER =
      """
      {"type": "record", "name": "User", "fields": [{"name": "id", "type": "long"}]}\
      """;
  private static final String CLICK =
      """
      {"type": "record", "name": "Click", "fields": [{"name": "ts", "type": "long"}, {"name": "%s", "type": "User"}]}\
      """;

  private static KafkaBroker kafka;
  private static MockRegistry registry;

  @BeforeAll
  static void startKafka(@TempDir Path dir) throws IOException {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    registry = new MockRegistry();
  }

  @AfterAll
  static void stopKafka() {
    registry.close();
    kafka.close();
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  @BeforeEach
  void createTopic() {
    kafka.createTopic(name, 1);
    readIdFrom("$.user.id");
  }

  private void readIdFrom(String path) {
    varve.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "millis"},
         "columns": [{"name": "id", "type": "long", "path": "%s", "required": true}]}\
        """
            .formatted(path));
  }

  private void startStream(String format, String password) {
    startStream(format, password, name, registry);
  }

  private void startStream(String format, String password, String topic, MockRegistry asked) {
    var login = Map.of("url", asked.url(), "username", MockRegistry.USERNAME, "password", password);
    var spec =
        Map.of(
            "topic",
            topic,
            "consumer",
            Map.of("bootstrap.servers", brokers()),
            "tasks",
            2,
            "format",
            format,
            "registry",
            login);
    varve.send("PUT", stream(), Mappers.JSON.writeValueAsString(spec)).orThrow();
  }

  private void produce(int schemaId, long fromId, long toId, LongFunction<byte[]> payload) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", brokers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (long id = fromId; id < toId; id++) {
        byte[] body = payload.apply(id);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    name,
                    ByteBuffer.allocate(5 + body.length)
                        .put((byte) 0)
                        .putInt(schemaId)
                        .put(body)
                        .array()));
        expected.add(id);
      }
    }
  }

  private static byte[] avro(long id) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      Encoder encoder = EncoderFactory.get().directBinaryEncoder(out, null);
      encoder.writeLong(1_800_000_000_000L);
      encoder.writeLong(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private JsonNode replay() {
    return varve.send("POST", stream() + "/rejected/replay", "").orThrow().json();
  }

  private void awaitRejected(int count, String reason) {
    await("rejects", status -> status.path("rejected").asInt() == count);
    assertThat(varve.get(stream() + "/rejected").at("/records/0/reason").asString())
        .contains(reason);
  }

  @Test
  void aReplayAfterAMoveAsksTheRegistryThatTheRecordCameWith() throws IOException {
    String fields =
        """
        {"type": "record", "name": "Click", "fields": [{"name": "%s", "type": "long"}, {"name": "%s", "type": "long"}]}
        """;
    try (MockRegistry first = new MockRegistry();
        MockRegistry second = new MockRegistry()) {
      int id = first.register("click", "AVRO", fields.formatted("ts", "n"));
      assertThat(second.register("click", "AVRO", fields.formatted("n", "ts"))).isEqualTo(id);
      produce(id, 0, 3, RegistryStreamTest::avro);
      startStream("avro", MockRegistry.PASSWORD, name, first);
      awaitRejected(3, "required");
      readIdFrom("$.n");

      kafka.createTopic(name + "-new", 1);
      startStream("avro", MockRegistry.PASSWORD, name + "-new", second);
      assertThat(replay().path("rows").asInt()).isEqualTo(3);
      assertThat(ids()).isEqualTo(expected);
    }
  }

  @Test
  void noAvroRecordIsLostToAWrongFormatARegistryOutageOrARenamedField() {
    registry.register("User", "AVRO", USER);
    produce(
        registry.register("first", "AVRO", CLICK.formatted("user"), "User"),
        0,
        100,
        RegistryStreamTest::avro);
    startStream();
    awaitRejected(100, "format");
    startStream("avro", MockRegistry.PASSWORD);
    assertThat(replay().path("rows").asInt()).isEqualTo(100);

    registry.failing = true;
    produce(
        registry.register("renamed", "AVRO", CLICK.formatted("visitor"), "User"),
        100,
        150,
        RegistryStreamTest::avro);
    awaitError("status 500");
    registry.failing = false;
    awaitRejected(150, "required");
    readIdFrom("$.visitor.id");
    assertThat(replay().path("rows").asInt()).isEqualTo(50);
    awaitExactRows();

    produce(999, 150, 151, RegistryStreamTest::avro);
    awaitRejected(151, "schema 999");
    long through = varve.get(stream() + "/rejected").path("through").asLong();
    varve.send("DELETE", stream() + "/rejected?through=" + through, "").orThrow();
    assertThat(varve.get(stream() + "/rejected").path("records")).isEmpty();
  }

  @Test
  void protobufIsReadOnceTheRegistryTakesTheLogin() throws Exception {
    FileDescriptorProto users =
        TextFormat.parse(
            "name: 'ads/user.proto' syntax: 'proto2' message_type {name: 'User' field {name: 'id' number: 1 type: TYPE_INT64}}",
            FileDescriptorProto.class);
    FileDescriptorProto clicks =
        TextFormat.parse(
            """
            name: 'default' syntax: 'proto3' dependency: 'ads/user.proto'
            message_type {name: 'Click' field {name: 'ts' number: 1 type: TYPE_INT64} field {name: 'user' number: 2 type_name: '.User'}}\
            """,
            FileDescriptorProto.class);
    Descriptor click =
        FileDescriptor.buildFrom(
                clicks,
                new FileDescriptor[] {FileDescriptor.buildFrom(users, new FileDescriptor[0])})
            .findMessageTypeByName("Click");
    Base64.Encoder base64 = Base64.getEncoder();
    registry.register("ads/user.proto", "PROTOBUF", base64.encodeToString(users.toByteArray()));
    int id =
        registry.register(
            "clicks", "PROTOBUF", base64.encodeToString(clicks.toByteArray()), "ads/user.proto");
    produce(id, 0, 1_000, each -> protobuf(click, "ts: 1800000000000 user {id: " + each + "}"));

    startStream("protobuf", "hunter3");
    assertThat(awaitError("password").toString()).doesNotContain("hunter");
    startStream("protobuf", MockRegistry.PASSWORD);

    awaitExactRows();
  }

  /** A zero stands for the file's first message. */
  private static byte[] protobuf(Descriptor type, String text) {
    try {
      DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
      TextFormat.merge(text, message);
      return ByteString.copyFrom(new byte[1]).concat(message.build().toByteString()).toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
