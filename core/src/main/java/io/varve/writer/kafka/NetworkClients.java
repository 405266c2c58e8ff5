package io.varve.writer.kafka;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.security.auth.Subject;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.LeastLoadedNode;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Sets up Kafka's network client as a consumer's would be, but under a {@link ReplyLimit}. */
final class NetworkClients {
  /** The client would give up on an answer that is still arriving, so the link times silences. */
  static final int NO_TIMEOUT = Integer.MAX_VALUE;

  private static final int MAX_IN_FLIGHT = 5;

  private NetworkClients() {}

  static Connections connections(
      ConsumerConfig config, Metrics metrics, ReplyLimit limit, LogContext log) {
    long maxIdle = config.getLong(ConsumerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG);
    return new Connections(maxIdle, metrics, channels(config, limit, log), limit, log);
  }

  /**
   * {@code informant} may name another broker than the one that the client would ask for metadata.
   */
  static NetworkClient open(
      ConsumerConfig config,
      Metadata metadata,
      Selector selector,
      Supplier<Optional<Node>> informant,
      LogContext log) {
    List<String> servers = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    return new NetworkClient(
        /* metadataUpdater= */ null,
        metadata,
        selector,
        config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
        MAX_IN_FLIGHT,
        config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MS_CONFIG),
        config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
        config.getInt(ConsumerConfig.SEND_BUFFER_CONFIG),
        config.getInt(ConsumerConfig.RECEIVE_BUFFER_CONFIG),
        NO_TIMEOUT,
        config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
        config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
        Time.SYSTEM,
        /* discoverBrokerVersions= */ true,
        new ApiVersions(),
        /* throttleTimeSensor= */ null,
        log,
        new DefaultHostResolver(),
        /* clientTelemetrySender= */ null,
        config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
        MetadataRecoveryStrategy.forName(
            config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
        ClientUtils.bootstrapConfiguration(config, servers),
        config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG)) {
      @Override
      public LeastLoadedNode leastLoadedNode(long now) {
        return informant
            .get()
            .map(broker -> new LeastLoadedNode(broker, true))
            .orElseGet(() -> super.leastLoadedNode(now));
      }
    };
  }

  static SecurityProtocol protocolOf(ConsumerConfig config) {
    return SecurityProtocol.forName(config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG));
  }

  private static ChannelBuilder channels(ConsumerConfig config, ReplyLimit limit, LogContext log) {
    return switch (protocolOf(config)) {
      case PLAINTEXT, SSL -> ClientUtils.createChannelBuilder(config, Time.SYSTEM, log);
      case SASL_PLAINTEXT, SASL_SSL -> channelsWithLogin(config, limit, log);
    };
  }

  private static ChannelBuilder channelsWithLogin(
      ConsumerConfig config, ReplyLimit limit, LogContext log) {
    String mechanism = config.getString(SaslConfigs.SASL_MECHANISM);
    ChannelBuilder channels =
        new SaslChannelBuilder(
            ConnectionMode.CLIENT,
            Map.of(mechanism, JaasContext.loadClientContext(config.values())),
            protocolOf(config),
            /* listenerName= */ null,
            /* isInterBrokerListener= */ false,
            mechanism,
            /* credentialCache= */ null,
            /* tokenCache= */ null,
            /* sslClientAuthOverride= */ null,
            Time.SYSTEM,
            log,
            /* apiVersionSupplier= */ null) {
          @Override
          protected SaslClientAuthenticator buildClientAuthenticator(
              Map<String, ?> settings,
              AuthenticateCallbackHandler handler,
              String id,
              String host,
              String principal,
              TransportLayer transport,
              Subject subject) {
            return super.buildClientAuthenticator(
                settings, handler, id, host, principal, limit.guardLogin(transport), subject);
          }
        };
    channels.configure(config.values());
    return channels;
  }
}
