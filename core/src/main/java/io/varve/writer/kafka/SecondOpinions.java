package io.varve.writer.kafka;

import static java.util.function.Predicate.not;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Asks a topic's replicas who leads its partitions. A broker that is cut off from its controller
 * goes on naming itself, and Kafka's client may ask no other. It cannot drop a replica from its
 * list of those in sync, so its successor is on that list, unless the election was unclean.
 */
final class SecondOpinions {
  private static final int MAX_BYSTANDERS = 3;

  private final KafkaLink link;
  private final List<Node> bootstrap;
  private final Metadata metadata;
  private final Set<Node> unasked = new HashSet<>();
  private final Map<Node, CompletableFuture<ClientResponse>> asked = new HashMap<>();
  private final Set<Node> heard = new HashSet<>();

  SecondOpinions(KafkaLink link, Metadata metadata) {
    bootstrap = metadata.fetch().nodes();
    this.link = link;
    this.metadata = metadata;
  }

  void askOne() {
    for (List<Node> brokers : List.of(followers(), outsiders())) {
      if (!brokers.isEmpty()) {
        unasked.add(brokers.get(ThreadLocalRandom.current().nextInt(brokers.size())));
      }
    }
  }

  void askAll() {
    heard.clear();
    if (!followers().isEmpty()) {
      // A leader too, which an answer may show to be a follower by now.
      metadata
          .fetch()
          .partitionsForTopic(link.topic())
          .forEach(each -> unasked.addAll(List.of(each.inSyncReplicas())));
      unasked.removeIf(Node::isEmpty);
    }
  }

  /** Their answers are not needed, since they may well be down. */
  void askOutsiders() {
    unasked.addAll(outsiders());
  }

  /**
   * Who may know of an unclean election, which takes a replica that is out of sync: that replica, a
   * few other brokers, and the bootstrap servers that are not listed as running.
   */
  private List<Node> outsiders() {
    Cluster cluster = metadata.fetch();
    Set<Node> found = new LinkedHashSet<>();
    for (PartitionInfo partition : cluster.partitionsForTopic(link.topic())) {
      List<Node> inSync = List.of(partition.inSyncReplicas());
      if (partition.replicas().length > inSync.size()) {
        Stream.of(partition.replicas()).filter(not(inSync::contains)).forEach(found::add);
        cluster.nodes().stream()
            .filter(not(inSync::contains))
            .sorted(Comparator.comparingInt(Node::id))
            .limit(MAX_BYSTANDERS)
            .forEach(found::add);
      }
    }
    if (!found.isEmpty()) {
      bootstrap.stream().filter(server -> !lists(cluster, server)).forEach(found::add);
    }
    return found.stream().filter(not(Node::isEmpty)).toList();
  }

  private static boolean lists(Cluster cluster, Node server) {
    return cluster.nodes().stream()
        .anyMatch(node -> node.host().equals(server.host()) && node.port() == server.port());
  }

  Stream<Node> pending() {
    return Stream.concat(unasked.stream(), asked.keySet().stream());
  }

  /** The followers that have said nothing of this topic since {@link #askAll}. */
  List<Node> missing() {
    return followers().stream().filter(broker -> !heard.contains(broker)).toList();
  }

  private List<Node> followers() {
    return metadata.fetch().partitionsForTopic(link.topic()).stream()
        .flatMap(
            each -> Stream.of(each.inSyncReplicas()).filter(node -> !node.equals(each.leader())))
        .filter(node -> !node.isEmpty())
        .distinct()
        .toList();
  }

  /** Call it after each poll. */
  void advance() {
    unasked.removeIf(this::askOrGiveUp);
    asked
        .entrySet()
        .removeIf(each -> {
          if (each.getValue().isDone()
              && each.getValue().join().responseBody() instanceof MetadataResponse reply) {
            hear(each.getKey(), reply);
          }
          return each.getValue().isDone();
        });
  }

  private boolean askOrGiveUp(Node broker) {
    if (!asked.containsKey(broker) && link.isReady(broker)) {
      asked.put(
          broker,
          link.sendAside(broker, new MetadataRequest.Builder(List.of(link.topic()), false)));
    }
    return asked.containsKey(broker) || link.hasFailed(broker);
  }

  private void hear(Node broker, MetadataResponse reply) {
    for (MetadataResponse.TopicMetadata topic : reply.topicMetadata()) {
      if (topic.topicId().equals(metadata.fetch().topicId(link.topic()))) {
        heard.add(broker);
        if (topic.partitionMetadata().stream().anyMatch(this::isNews)) {
          metadata.updateWithCurrentRequestVersion(reply, false, Time.SYSTEM.milliseconds());
        }
      }
    }
  }

  private boolean isNews(MetadataResponse.PartitionMetadata told) {
    return told.leaderEpoch.orElse(-1) > link.leaderOf(told.partition()).epoch.orElse(-1);
  }
}
