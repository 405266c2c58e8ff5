package io.varve.audit;

import static java.util.stream.Collectors.joining;

import io.varve.audit.Node.Reply;
import io.varve.bench.rig.KafkaBroker;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.JsonNode;

/**
 * The clients of a unique table, who send every event more than once. Events from 0 up are pushed,
 * streamed and restated at about the same time. Those below 0 are only streamed.
 */
final class Retrier {
  private static final int PARTITIONS = 2;
  private static final int BATCH = 40;
  private static final long GAP_MILLIS = 200;

  private static final String TABLE =
      """
      {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["k"], "unique": ["n"],
       "columns": [{"name": "n", "type": "long"}, {"name": "k", "type": "long"}, {"name": "restated", "type": "long"}]}
      """;

  final Session session;

  /** The events below {@code limit} were acknowledged by a commit. */
  private record Acknowledged(long limit, long commit) {}

  private volatile Acknowledged acknowledged = new Acknowledged(0, 0);
  private volatile long pushed = BATCH;
  private volatile long streamed;

  Retrier(Session session) {
    this.session = session;
  }

  void prepare(String broker) {
    KafkaBroker.createTopic(broker, session.table, PARTITIONS);
    Node router = session.cluster.router();
    router.create(session.path, Node.JSON.readTree(TABLE));
    router.create(
        session.path + "/streams/retries",
        Map.of(
            "topic",
            session.table,
            "consumer",
            Map.of("bootstrap.servers", broker),
            "tasks",
            PARTITIONS,
            "startAt",
            "earliest"));
  }

  List<Runnable> clients(String broker) {
    return List.of(this::push, () -> stream(broker), this::restate, this::read);
  }

  private void push() {
    Random random = new Random(1);
    for (long seq = 0; session.loading; seq++, Tasks.sleep(GAP_MILLIS)) {
      long limit = (seq + 1) * BATCH;
      pushed = limit;
      LongStream events =
          LongStream.concat(
              LongStream.range(limit - BATCH, limit), random.longs(BATCH / 4, 0, limit));
      JsonNode answer =
          session
              .write(session.path + "/append?producer=retrier&seq=" + seq, csv(events, 0), "200")
              .json();
      acknowledged = new Acknowledged(limit, answer.path("commit").asLong());
      session.history.observe(
          Promise.AT_MOST_ONCE,
          answer.path("repeated").asLong() >= BATCH / 4,
          "repeats got " + answer);
    }
  }

  private void stream(String broker) {
    Random random = new Random(2);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker, "max.in.flight.requests.per.connection", 1);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (long own = BATCH; session.loading; own += BATCH, Tasks.sleep(GAP_MILLIS)) {
        long limit = pushed;
        Stream.of(
                LongStream.range(-own, BATCH - own),
                random.longs(BATCH / 2, limit - BATCH, limit),
                random.longs(BATCH, -own, limit))
            .flatMapToLong(events -> events)
            .mapToObj(
                n -> "{\"ts\":%d,\"n\":%d,\"k\":%d,\"restated\":0}".formatted(time(n), n, key(n)))
            .forEach(row -> {
              var _ =
                  producer.send(
                      new ProducerRecord<>(session.table, random.nextInt(PARTITIONS), "", row));
            });
        streamed = own;
      }
    }
  }

  /**
   * Restates old events and many that are yet to come, which then lose to it, and takes that back.
   */
  private void restate() {
    var request =
        Map.of(
            "interval",
            Instant.ofEpochMilli(time(0)) + "/PT2H",
            "keep",
            "unmatched",
            "caughtUp",
            false,
            "leaseSeconds",
            25);
    for (; session.loading; Tasks.sleep(1000)) {
      Reply lock = session.write(session.path + "/replaces", request, "200", "409");
      if (lock.status() == 200) {
        String replace = "/v1/replaces/" + lock.json().path("id").asLong();
        long now = pushed;
        session.write(
            replace + "/data?part=0",
            csv(LongStream.range(now - 5 * BATCH, now + 20 * BATCH), 1),
            "200");
        Reply done = session.write(replace + "/commit", Map.of(), "200", "409");
        if (done.status() == 200) {
          Tasks.sleep(2000);
          session.undo(done.json().path("commit").asLong(), "200");
        } else {
          // A copy of the part may still be arriving.
          session.insist("DELETE", replace, Map.of());
        }
      }
    }
  }

  private void read() {
    for (; session.loading; Tasks.sleep(2 * GAP_MILLIS)) {
      Acknowledged due = acknowledged;
      Reply reply = session.cluster.router().send("POST", "/v1/sql", census(due));
      if (reply.status() == 200) {
        JsonNode counts = reply.json().get(0);
        String found =
            "at %d, after %s, the unique table had %s".formatted(Tasks.now(), due, counts);
        session.history.observe(
            Promise.AT_MOST_ONCE, counts.path("stored").equals(counts.path("events")), found);
        session.history.observe(
            Promise.NEVER_LOST, counts.path("due").asLong() == due.limit, found);
      }
    }
  }

  /** Once all is sent and undone, the table has each event's own row and no other. */
  void settle() {
    JsonNode counts = session.insist("POST", "/v1/sql", census(acknowledged)).json().path(0);
    long events = pushed + streamed;
    String found =
        "the unique table was sent %d events, and ends with %s".formatted(events, counts);
    session.history.observe(Promise.NEVER_LOST, counts.path("events").asLong(0) == events, found);
    session.history.observe(Promise.AT_MOST_ONCE, counts.path("stored").asLong(0) <= events, found);
    session.history.observe(
        Promise.UNDO_BRINGS_ALL_BACK, counts.path("restated").asLong(0) == 0, found);
  }

  private Map<String, Object> census(Acknowledged due) {
    String sql =
        """
        SELECT COUNT(*) AS "stored", COUNT(DISTINCT n) AS events, SUM(restated) AS restated,
          COUNT(*) FILTER (WHERE n >= 0 AND n < %d) AS due FROM %s
        """
            .formatted(due.limit, session.table);
    return Map.of("query", sql, "context", Map.of("minCommit", due.commit));
  }

  private static String csv(LongStream events, int restated) {
    return events
        .mapToObj(n -> time(n) + "," + n + "," + key(n) + "," + restated + "\n")
        .collect(joining("", "ts,n,k,restated\n", ""));
  }

  private static long time(long n) {
    return Events.floor(Events.START, Events.HOUR) + Math.floorMod(n * 7_001, 7_200) * 1000L;
  }

  private static long key(long n) {
    return n % 50;
  }
}
