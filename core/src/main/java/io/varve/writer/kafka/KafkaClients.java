package io.varve.writer.kafka;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.input.BatchReader;
import io.varve.input.KafkaSettings;
import io.varve.timeline.StreamSpec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Makes a stream's Kafka clients, and words their failures. */
final class KafkaClients {
  static final Duration TIMEOUT = Duration.ofSeconds(5);
  static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
  static final int MAX_POLL_RECORDS = 500;

  /** More than a lightly loaded task gets in a chunk period, so that the period sets the pace. */
  private static final int MIN_FETCH_BYTES = 512 << 10;

  private static final int MAX_FETCH_BYTES = 2 << 20;
  private static final Map<String, Object> QUIET =
      Map.of("metric.reporters", "", "enable.metrics.push", false);

  private KafkaClients() {}

  /** How long a broker holds a fetch, unless it has that many bytes. */
  record Pace(Duration hold, int bytes) {
    /** Answers with the first record, and seldom before. */
    static final Pace WAITING = new Pace(Duration.ofSeconds(3), 1);

    /** A task wakes once for each chunk. */
    static Pace reading(Duration chunkPeriod) {
      return new Pace(chunkPeriod, MIN_FETCH_BYTES);
    }
  }

  /**
   * @param onMetadata runs each time the consumer learns about the topic anew
   */
  static Consumer<byte[], byte[]> consumer(StreamSpec spec, Pace pace, Runnable onMetadata) {
    Map<String, Object> config = new HashMap<>(QUIET);
    config.put("fetch.max.wait.ms", (int) pace.hold().toMillis());
    config.put("fetch.min.bytes", pace.bytes());
    config.put("fetch.max.bytes", MAX_FETCH_BYTES);
    config.put("max.partition.fetch.bytes", MAX_FETCH_BYTES);
    config.put("max.poll.records", MAX_POLL_RECORDS);
    config.put("receive.buffer.bytes", -1);
    config.putAll(KafkaSettings.chosen(spec.consumer()));
    config.putAll(KafkaSettings.FIXED);
    return new KafkaConsumer<>(
        config, new Prefix(0, () -> {}), new Prefix(BatchReader.MAX_ROW_BYTES, onMetadata));
  }

  static Admin admin(StreamSpec spec) {
    Map<String, Object> config = new HashMap<>(KafkaSettings.chosen(spec.consumer()));
    config.keySet().retainAll(AdminClientConfig.configNames());
    config.putAll(QUIET);
    config.put("default.api.timeout.ms", (int) TIMEOUT.toMillis());
    config.put("request.timeout.ms", (int) TIMEOUT.toMillis() / 2);
    return Admin.create(config);
  }

  /** Copies no more than can be used. Deserializers are also how the client tells of metadata. */
  private record Prefix(int maxBytes, Runnable onMetadata)
      implements Deserializer<byte[]>, ClusterResourceListener {
    @Override
    public byte[] deserialize(String topic, byte[] data) {
      return data;
    }

    @Override
    public byte[] deserialize(String topic, Headers headers, ByteBuffer data) {
      byte[] prefix = new byte[Math.min(data.remaining(), maxBytes)];
      data.get(data.position(), prefix);
      return prefix;
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
      onMetadata.run();
    }
  }

  /** The cause is left out, because the client's messages can quote a login's settings. */
  static VarveException explain(StreamSpec spec, Throwable failure) {
    return new VarveException(
        ErrorCode.UNAVAILABLE, "Topic " + spec.topic() + " can't be read: " + why(spec, failure));
  }

  private static String why(StreamSpec spec, Throwable failure) {
    @Nullable Throwable deeper = failure.getCause();
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof TimeoutException) {
      return "Kafka does not answer at " + spec.consumer().get("bootstrap.servers") + ".";
    }
    if (failure instanceof UnknownTopicOrPartitionException) {
      return "it does not exist.";
    }
    if (message.contains(ALLOWED_URLS)) {
      return "its OAuth URL is not in the writers' setting writer.oauthUrls.";
    }
    if (deeper != null) {
      return why(spec, deeper);
    }
    boolean aboutLogin =
        spec.consumer().containsKey("sasl.jaas.config")
            && failure instanceof IllegalArgumentException;
    return aboutLogin ? "the setting sasl.jaas.config is not valid." : message;
  }
}
