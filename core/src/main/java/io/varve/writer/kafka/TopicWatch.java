package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/** Asks brokers for a topic's id and its partitions' ranges. Its calls block. */
record TopicWatch(KafkaLink link) {
  private static final String POLICY_UNTOLD =
      "the broker does not tell whether the topic is compacted, which takes the DescribeConfigs permission";

  /**
   * The id is read on both sides of the ranges, so that they are known to be its own.
   *
   * @param certain whether to fail if a leader may have been deposed, so that its end may be old
   */
  Topic describe(boolean certain) {
    link.awaitRefresh();
    List<Node> silent = link.confirmLeaders(certain);
    if (certain) {
      requireNone(silent);
    }
    return look(certain);
  }

  static void requireNone(List<Node> silent) {
    if (!silent.isEmpty()) {
      throw new KafkaException(
          "its replica at %s:%d does not confirm who leads its partitions."
              .formatted(silent.getFirst().host(), silent.getFirst().port()));
    }
  }

  static Topic whole(Topic topic) {
    if (!topic.ranges().stream().allMatch(OffsetRange::known)) {
      throw new KafkaException("a partition's leader does not answer.");
    }
    return topic;
  }

  /** Asks the leaders that the link knows. */
  private Topic look(boolean withEpochs) {
    Uuid id = link.topicId();
    List<Integer> partitions = IntStream.range(0, link.partitionCount()).boxed().toList();
    Map<Integer, OffsetRange> found = ranges(partitions);
    Map<Integer, LogPosition> stable =
        offsets(found.keySet(), ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
    found.keySet().retainAll(stable.keySet());
    Map<Integer, Long> openFrom = new TreeMap<>();
    stable.forEach((partition, end) -> {
      if (end.offset() < found.getOrDefault(partition, OffsetRange.UNKNOWN).latest()) {
        openFrom.put(partition, end.offset());
      }
    });
    Topic topic =
        new Topic(
            id.toString(),
            partitions.stream().map(each -> found.getOrDefault(each, OffsetRange.UNKNOWN)).toList(),
            openFrom,
            withEpochs ? leaders(found) : Map.of());
    link.awaitRefresh();
    if (!matches(topic)) {
      throw new IllegalStateException("it is being changed.");
    }
    return topic;
  }

  /** The epoch of each leader that told a range, and where the earlier epochs end in its log. */
  private Map<Integer, LogPosition> leaders(Map<Integer, OffsetRange> ranges) {
    Map<Integer, LogPosition> found = new TreeMap<>();
    for (List<Integer> led :
        byLeader(
            ranges.keySet().stream()
                .filter(each -> Objects.requireNonNull(ranges.get(each)).epoch() > 0)
                .toList())) {
      var topic = new OffsetForLeaderTopic().setTopic(link.topic());
      for (int partition : led) {
        int epoch = Objects.requireNonNull(ranges.get(partition)).epoch();
        topic
            .partitions()
            .add(
                new OffsetForLeaderPartition()
                    .setPartition(partition)
                    .setCurrentLeaderEpoch(epoch)
                    .setLeaderEpoch(epoch - 1));
      }
      var topics = new OffsetForLeaderTopicCollection(List.of(topic).iterator());
      if (!(call(led.getFirst(), OffsetsForLeaderEpochRequest.Builder.forConsumer(topics))
          instanceof OffsetsForLeaderEpochResponse reply)) {
        throw new KafkaException(link.whyUnserved(led.getFirst()));
      }
      for (var told : reply.data().topics()) {
        for (var end : told.partitions()) {
          Errors.forCode(end.errorCode()).maybeThrow();
          if (end.endOffset() >= 0) {
            int epoch = Objects.requireNonNull(ranges.get(end.partition())).epoch();
            found.put(end.partition(), new LogPosition(end.endOffset(), epoch));
          }
        }
      }
    }
    return found;
  }

  Collection<List<Integer>> byLeader(List<Integer> partitions) {
    return partitions.stream()
        .collect(Collectors.groupingBy(each -> link.leaderOf(each).leader))
        .values();
  }

  /** Goes by what the link last heard. */
  boolean matches(Topic topic) {
    return link.partitionCount() <= topic.ranges().size()
        && link.topicId().toString().equals(topic.id());
  }

  /** Of those partitions whose leaders answer. It fails if none does. */
  Map<Integer, OffsetRange> ranges(Collection<Integer> partitions) {
    Map<Integer, LogPosition> starts = offsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    Map<Integer, LogPosition> ends = offsets(starts.keySet(), ListOffsetsRequest.LATEST_TIMESTAMP);
    Map<Integer, OffsetRange> ranges = new TreeMap<>();
    ends.forEach((partition, end) -> {
      LogPosition start = starts.getOrDefault(partition, end);
      ranges.put(
          partition,
          new OffsetRange(
              start.offset(), Math.max(start.offset(), end.offset()), epochOf(partition, end)));
    });
    return ranges;
  }

  int epochOf(int partition, LogPosition end) {
    return end.epoch() == LogPosition.NO_EPOCH
        ? LogPosition.NO_EPOCH
        : Math.max(end.epoch(), link.leaderOf(partition).epoch.orElse(LogPosition.NO_EPOCH));
  }

  /** The high watermarks. A stream cannot reach one while a transaction before it is open. */
  Map<Integer, Long> ends(Collection<Integer> partitions) {
    Map<Integer, Long> ends = new TreeMap<>();
    offsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP)
        .forEach((partition, end) -> ends.put(partition, end.offset()));
    return ends;
  }

  /** It does not block. Each answer says whether a leader has told some partition's end. */
  List<CompletableFuture<Boolean>> askForEnds(List<Integer> partitions) {
    return ask(partitions, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED)
        .stream()
        .map(answer -> answer.thenApply(TopicWatch::tellsAnOffset))
        .toList();
  }

  /** Asks one leader that is ready, and does not block. */
  CompletableFuture<ClientResponse> askForEnds(Node leader, Collection<Integer> partitions) {
    return ask(
        leader, partitions, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
  }

  private static boolean tellsAnOffset(ClientResponse answer) {
    return answer.responseBody() instanceof ListOffsetsResponse reply
        && reply.errorCounts().containsKey(Errors.NONE);
  }

  /** The first offset whose record has at least that time. Negative if there is none. */
  long firstFrom(int partition, long millis) {
    return Objects.requireNonNull(offsets(List.of(partition), millis).get(partition)).offset();
  }

  /** Asks a partition's leader. It is null only if that says that the topic is compacted. */
  @Nullable String whyNoGaps(int partition) {
    var question =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(link.topic())
            .setConfigurationKeys(List.of(TopicConfig.CLEANUP_POLICY_CONFIG));
    var request =
        new DescribeConfigsRequest.Builder(
            new DescribeConfigsRequestData().setResources(List.of(question)));
    AbstractResponse answer;
    try {
      answer = call(partition, request);
    } catch (UnsupportedVersionException _) {
      return POLICY_UNTOLD;
    }
    if (!(answer instanceof DescribeConfigsResponse reply)) {
      throw new KafkaException(link.whyUnserved(partition));
    }
    return whyNoGaps(reply.data());
  }

  static @Nullable String whyNoGaps(DescribeConfigsResponseData reply) {
    List<String> policies =
        reply.results().stream()
            .flatMap(result -> result.configs().stream())
            .filter(setting -> setting.name().equals(TopicConfig.CLEANUP_POLICY_CONFIG))
            .map(setting -> String.valueOf(setting.value()))
            .toList();
    if (policies.isEmpty()) {
      return POLICY_UNTOLD;
    }
    return policies.getFirst().contains(TopicConfig.CLEANUP_POLICY_COMPACT)
        ? null
        : "the topic is not compacted";
  }

  /** Asks a partition's leader. It is null if that does not answer. */
  @Nullable AbstractResponse call(int partition, AbstractRequest.Builder<?> request) {
    return callAll(Map.of(partition, request)).get(partition);
  }

  /** Asks some partitions' leaders at once, and leaves out those that do not answer. */
  Map<Integer, AbstractResponse> callAll(Map<Integer, AbstractRequest.Builder<?>> requests) {
    long since = Clock.SYSTEM.nanos();
    Map<Integer, CompletableFuture<ClientResponse>> sent = new HashMap<>();
    Map<Integer, AbstractResponse> answers = new HashMap<>();
    Set<Integer> awaited = new HashSet<>(requests.keySet());
    while (!areLate(awaited, since)) {
      requests.forEach((partition, request) -> {
        Node leader = link.leaderOf(partition).leader.orElse(null);
        if (!sent.containsKey(partition) && leader != null && link.isReady(leader)) {
          sent.put(partition, link.send(leader, request, 0));
        }
      });
      link.poll(KafkaLink.RETRY);
      sent.forEach((partition, answer) -> {
        if (answer.isDone() && awaited.remove(partition) && answer.join().hasResponse()) {
          answers.put(partition, answer.join().responseBody());
        }
      });
    }
    return answers;
  }

  private Map<Integer, LogPosition> offsets(Collection<Integer> partitions, long which) {
    return offsets(partitions, which, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Of those partitions whose leaders answer. */
  Map<Integer, LogPosition> offsets(
      Collection<Integer> partitions, long which, IsolationLevel level) {
    long since = Clock.SYSTEM.nanos();
    Map<Integer, LogPosition> found = new TreeMap<>();
    List<Integer> missing = new ArrayList<>(partitions);
    while (!missing.isEmpty()) {
      boolean late = areLate(missing, since);
      if (!found.isEmpty() && (late || missing.stream().noneMatch(this::hasLeader))) {
        break;
      }
      if (late) {
        throw new KafkaException(link.whyUnserved(missing.getFirst()));
      }
      var answers = ask(missing, which, level);
      for (var answer : answers) {
        while (!answer.isDone() && !areLate(missing, since)) {
          link.poll(KafkaLink.RETRY);
        }
        if (answer.isDone() && answer.join().responseBody() instanceof ListOffsetsResponse reply) {
          addOffsets(reply, found);
        }
      }
      missing.removeAll(found.keySet());
      if (!missing.isEmpty()) {
        if (answers.isEmpty()) {
          link.refresh();
        } else {
          link.refreshNow();
        }
        link.poll(KafkaLink.RETRY);
      }
    }
    return found;
  }

  private boolean areLate(Collection<Integer> partitions, long sinceNanos) {
    return partitions.stream()
        .map(partition -> link.leaderOf(partition).leader.orElse(Node.noNode()))
        .allMatch(leader -> link.isLate(leader, sinceNanos, KafkaLink.TIMEOUT));
  }

  private boolean hasLeader(int partition) {
    return link.leaderOf(partition).leader.isPresent();
  }

  /** Asks those leaders that can be reached now. */
  private List<CompletableFuture<ClientResponse>> ask(
      List<Integer> partitions, long which, IsolationLevel level) {
    Map<Node, List<Integer>> byLeader = new HashMap<>();
    for (int partition : partitions) {
      link.leaderOf(partition)
          .leader
          .filter(link::isReady)
          .ifPresent(
              broker -> byLeader.computeIfAbsent(broker, _ -> new ArrayList<>()).add(partition));
    }
    return byLeader.entrySet().stream()
        .map(each -> ask(each.getKey(), each.getValue(), which, level))
        .toList();
  }

  private CompletableFuture<ClientResponse> ask(
      Node leader, Collection<Integer> partitions, long which, IsolationLevel level) {
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(link.topic());
    for (int partition : partitions) {
      topic
          .partitions()
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(partition)
                  .setCurrentLeaderEpoch(
                      link.leaderOf(partition).epoch.orElse(LogPosition.NO_EPOCH))
                  .setTimestamp(which));
    }
    return link.sendAside(
        leader,
        ListOffsetsRequest.Builder.forConsumer(false, level).setTargetTimes(List.of(topic)));
  }

  static void addOffsets(ListOffsetsResponse response, Map<Integer, LogPosition> found) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        if (error == Errors.NONE) {
          found.put(
              partition.partitionIndex(),
              new LogPosition(partition.offset(), partition.leaderEpoch()));
        } else if (!(error.exception() instanceof RetriableException)) {
          throw error.exception();
        }
      }
    }
  }
}
