package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One task reads from three real brokers. Partition 0 is on brokers 2 and 3, which fail, and
 * partition 1 on broker 1, which is also the controller.
 */
class KafkaFailoverTest extends OnStreams {
  private static final String SETTINGS =
      """
      broker.rack=rack-%d
      replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector
      broker.session.timeout.ms=4000
      auto.leader.rebalance.enable=false
      """;

  private static final Map<Integer, KafkaBroker> BROKERS = new HashMap<>();

  private final TopicPartition moving = new TopicPartition(name, 0);

  @BeforeAll
  static void startKafka(@TempDir Path dir) {
    KafkaBroker first =
        KafkaBroker.start(dir.resolve("1"), Processes.freePorts(2), SETTINGS.formatted(1));
    BROKERS.put(1, first);
    Stream.of(2, 3)
        .map(id ->
            Map.entry(
                id,
                CompletableFuture.supplyAsync(
                    () -> first.addBroker(dir.resolve("" + id), id, SETTINGS.formatted(id)),
                    Thread::startVirtualThread)))
        .toList()
        .forEach(started -> BROKERS.put(started.getKey(), started.getValue().join()));
  }

  @AfterAll
  static void stopKafka() {
    BROKERS.values().forEach(KafkaBroker::close);
  }

  @BeforeEach
  void createTopic() {
    Processes.await(
        "three brokers", PATIENCE, () -> ask(admin -> admin.describeCluster().nodes()).size() == 3);
    var topic = new NewTopic(name, Map.of(0, List.of(2), 1, List.of(1)));
    ask(admin -> admin.createTopics(List.of(topic)).all());
    moveTo(2, 3);
  }

  @Override
  String brokers() {
    return BROKERS.get(1).address();
  }

  @Test
  void eachRecordCountsOnceWhileItsPartitionMovesAndItsLeaderDies() {
    startStream(Map.of("bootstrap.servers", brokers()));
    try (Producer<String, String> producer = producer(Map.of())) {
      var faults =
          CompletableFuture.runAsync(
              () -> {
                moveTo(3, 1);
                moveTo(2, 3);
                BROKERS.get(2).kill();
                awaitInSync(3);
              },
              Thread::startVirtualThread);
      while (!faults.isDone()) {
        expected.addAll(send(producer, 0, 50));
        expected.addAll(send(producer, 1, 5));
      }
      faults.join();
      expected.addAll(send(producer, 0, 50));
      awaitExactRows();
    } finally {
      BROKERS.get(2).restart();
    }
  }

  @Test
  void aLeaderlessPartitionHoldsUpNoOtherAndAnUncleanElectionIsReported() {
    startStream(Map.of("bootstrap.servers", brokers()));
    produce(0, 100);
    try {
      signal(3, "STOP");
      awaitInSync(2);
      produce(0, 50);
      awaitExactRows();
      signal(2, "STOP");
      awaitError("partition 0 has no leader");
      produce(1, 10);
      await("the other partition", status -> status.at("/partitions/1/committed").asLong() == 10);
      signal(3, "CONT");
      Processes.await(
          "broker 3", PATIENCE, () -> ask(admin -> admin.describeCluster().nodes()).size() == 2);
      ask(admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(moving)).all());
      produce(0, 200);
      awaitError("cut back to offset 100");
      assertThat(ids()).hasSize(160);
      varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": 100}}").orThrow();
      awaitExactRows();
    } finally {
      signal(2, "CONT");
      signal(3, "CONT");
    }
  }

  @Test
  void aNewStreamReadsAroundALeaderlessPartitionAndTakesItUpLater() {
    moveTo(2);
    produce(0, 100);
    try {
      signal(2, "STOP");
      Processes.await("no leader", PATIENCE, () -> describe().leader() == null);
      startStream(Map.of("bootstrap.servers", brokers()));
      produce(1, 10);
      await("the other partition", status -> status.at("/partitions/1/committed").asLong() == 10);
      awaitError("partition 0 has no leader");
    } finally {
      signal(2, "CONT");
    }
    awaitExactRows();
  }

  @Test
  void aLongerLogThatNeverHadTheEpochThatWasReadIsReportedWhereItParts() {
    produce(0, 100);
    try {
      signal(3, "STOP");
      awaitInSync(2);
      produce(0, 50);
      electUncleanly(3, 2);
      produce(0, 10);
      startStream(Map.of("bootstrap.servers", brokers()));
      await("broker 3's log", status -> status.at("/partitions/0/committed").asLong() == 110);
      electUncleanly(2, 3);
      awaitError("cut back to offset 100 or earlier");
      varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": 100}}").orThrow();
      awaitExactRows();
    } finally {
      signal(2, "CONT");
      signal(3, "CONT");
    }
  }

  @Test
  void aFollowerIsReadOnFromAPositionWhoseLastRecordHasExpired() {
    Map<String, String> nearby = Map.of("bootstrap.servers", brokers(), "client.rack", "rack-3");
    startStream(nearby);
    produce(0, 100);
    awaitExactRows();
    varve.send("DELETE", stream(), "").orThrow();
    ask(admin -> admin.deleteRecords(Map.of(moving, RecordsToDelete.beforeOffset(100))).all());
    produce(0, 10);
    startStream(nearby);
    awaitExactRows();
  }

  /** Freezes the leader, and only then lets the other broker go on. */
  private void electUncleanly(int frozen, int leader) {
    signal(leader, "STOP");
    Processes.await("no leader", PATIENCE, () -> describe().leader() == null);
    signal(frozen, "CONT");
    Processes.await(
        "broker " + frozen,
        PATIENCE,
        () -> ask(admin -> admin.describeCluster().nodes()).size() == 2);
    ask(admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(moving)).all());
  }

  @Test
  void aFollowerInTheSameRackIsLeftWhenItFreezes() {
    startStream(
        Map.of(
            "bootstrap.servers",
            brokers(),
            "client.rack",
            "rack-3",
            "request.timeout.ms",
            "600000"));
    for (int round = 0; round < 3; round++) {
      produce(0, 1_000);
      awaitExactRows();
    }
    try {
      signal(3, "STOP");
      awaitInSync(2);
      produce(0, 1_000);
      awaitExactRows();
    } finally {
      signal(3, "CONT");
    }
  }

  /** Gives partition 0 these replicas, and makes the first its leader. */
  private void moveTo(Integer... replicas) {
    var place = Optional.of(new NewPartitionReassignment(List.of(replicas)));
    ask(admin -> admin.alterPartitionReassignments(Map.of(moving, place)).all());
    awaitInSync(replicas);
    ask(admin -> admin.electLeaders(ElectionType.PREFERRED, Set.of(moving)).partitions());
    Processes.await("the election", PATIENCE, () -> describe().leader().id() == replicas[0]);
  }

  private void awaitInSync(Integer... replicas) {
    Processes.await(
        "replicas " + List.of(replicas),
        PATIENCE,
        () ->
            Set.copyOf(describe().isr().stream().map(Node::id).toList()).equals(Set.of(replicas)));
  }

  private TopicPartitionInfo describe() {
    return ask(admin -> admin.describeTopics(List.of(name)).topicNameValues().get(name))
        .partitions()
        .getFirst();
  }

  private static void signal(int broker, String signal) {
    Processes.signal(BROKERS.get(broker).pid(), signal);
  }

  /** An admin client asks any broker, so it gives up on a frozen one soon and tries another. */
  private <T> T ask(Function<Admin, KafkaFuture<T>> question) {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", brokers(), "request.timeout.ms", 1_000))) {
      return question.apply(admin).toCompletionStage().toCompletableFuture().join();
    }
  }
}
