package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Topic;
import io.varve.writer.source.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link Sighting sightings}. Between two fetches, it asks a leader where its partitions end,
 * and has it list the topic.
 *
 * <p>A fetch's own reply would not do. It is empty under a quota, is as old as its hold, may come
 * from a follower, and gives a new leader's high watermark before that has caught up with the old
 * one's. Brokers refuse the question that is asked here until they can answer it truly.
 */
final class Lookout {
  private static final Duration EVERY = Duration.ofMillis(500);

  private record Question(long sentAtNanos, CompletableFuture<ClientResponse> answer) {}

  /** {@code positions} are those of the partitions that it names. */
  private record Inquiry(Question question, Map<Integer, Long> positions) {}

  private record Seen(long atNanos, long end) {}

  /** When a partition's leader was last asked, and how many fetches the partition had had. */
  private record Asked(long atNanos, long fetches) {}

  private final KafkaLink link;
  private final Topic topic;
  private final Consumer<Sighting> onSighting;
  private final Map<Integer, Inquiry> inquiries = new HashMap<>();
  private final Map<Integer, Asked> asked = new HashMap<>();
  private final Map<Integer, Seen> seen = new HashMap<>();
  private final List<Question> listings = new ArrayList<>();

  /** The broker that is to list the topic, as soon as it takes a request. */
  private @Nullable Node lister;

  private @Nullable Long listingSentAtNanos;
  private @Nullable Long listedAtNanos;

  Lookout(KafkaLink link, Topic topic, Consumer<Sighting> onSighting) {
    this.link = link;
    this.topic = topic;
    this.onSighting = onSighting;
  }

  /**
   * Sends the questions that are due.
   *
   * @param busy whether a broker has a fetch, behind which a question would grow old
   */
  void ask(List<PartitionCursor> cursors, IntPredicate busy) {
    Map<Node, List<PartitionCursor>> byLeader = new HashMap<>();
    for (PartitionCursor cursor : cursors) {
      Node leader = isDue(cursor) ? link.leaderOf(cursor.partition()).leader.orElse(null) : null;
      if (leader != null) {
        byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(cursor);
      }
    }
    list();
    byLeader.forEach((leader, led) -> {
      if (!busy.test(leader.id()) && !inquiries.containsKey(leader.id()) && link.isReady(leader)) {
        inquire(leader, led);
        list();
      }
    });
  }

  /**
   * Fetches come first, or a quota on requests could leave room for none. Under a quota, a
   * partition is not asked about again until it has been read to its last end.
   */
  private boolean isDue(PartitionCursor cursor) {
    Asked last = asked.get(cursor.partition());
    if (last == null) {
      return true;
    }
    return isOld(last.atNanos())
        && cursor.fetches() > last.fetches()
        && !(link.pauses().areRecent() && isBehind(cursor));
  }

  private boolean isBehind(PartitionCursor cursor) {
    Seen last = seen.get(cursor.partition());
    return last != null && cursor.position().offset() < last.end();
  }

  private static boolean isOld(long nanos) {
    return Clock.SYSTEM.nanos() - nanos >= EVERY.toNanos();
  }

  private void inquire(Node leader, List<PartitionCursor> led) {
    long now = Clock.SYSTEM.nanos();
    Map<Integer, Long> positions = new TreeMap<>();
    for (PartitionCursor cursor : led) {
      if (cursor.isCheckedAt(leader)) {
        positions.put(cursor.partition(), cursor.position().offset());
        asked.put(cursor.partition(), new Asked(now, cursor.fetches()));
      }
    }
    if (positions.isEmpty()) {
      return;
    }
    var answer = new TopicWatch(link).askForEnds(leader, positions.keySet());
    inquiries.put(leader.id(), new Inquiry(new Question(now, answer), positions));
    link.flush();
    if (listingSentAtNanos == null || isOld(listingSentAtNanos)) {
      lister = leader;
    }
  }

  private void list() {
    if (lister != null && link.isReady(lister)) {
      listingSentAtNanos = Clock.SYSTEM.nanos();
      var request = new MetadataRequest.Builder(List.of(link.topic()), false);
      listings.add(new Question(listingSentAtNanos, link.sendAside(lister, request)));
      lister = null;
      link.flush();
    }
  }

  /** Takes the answers that have come, and says whether there were any. */
  boolean hear() {
    boolean news = inquiries.values().removeIf(this::takeEnds);
    news |= listings.removeIf(this::takeListing);
    if (news && listedAtNanos != null && !seen.isEmpty()) {
      long oldest = listedAtNanos;
      SortedMap<Integer, Long> ends = new TreeMap<>();
      for (var each : seen.entrySet()) {
        ends.put(each.getKey(), each.getValue().end());
        oldest += Math.min(0, each.getValue().atNanos() - oldest);
      }
      onSighting.accept(new Sighting(topic.id(), topic.ranges().size(), ends, oldest));
    }
    return news;
  }

  private boolean takeEnds(Inquiry inquiry) {
    Question question = inquiry.question();
    if (!question.answer().isDone()) {
      return false;
    }
    Map<Integer, LogPosition> ends = new HashMap<>();
    if (question.answer().join().responseBody() instanceof ListOffsetsResponse reply) {
      TopicWatch.addOffsets(reply, ends);
    }
    inquiry
        .positions()
        .forEach((partition, position) -> {
          // A log that ends before what was read is not the one that was checked.
          LogPosition end = ends.get(partition);
          if (end != null && end.offset() >= position) {
            seen.put(partition, new Seen(question.sentAtNanos(), end.offset()));
          }
        });
    return true;
  }

  private boolean takeListing(Question question) {
    if (!question.answer().isDone()) {
      return false;
    }
    if (question.answer().join().responseBody() instanceof MetadataResponse reply) {
      if (reply.topicMetadata().stream().anyMatch(this::isUnchanged)) {
        long before = Objects.requireNonNullElse(listedAtNanos, question.sentAtNanos());
        listedAtNanos = before + Math.max(0, question.sentAtNanos() - before);
      } else {
        link.refresh();
      }
    }
    return true;
  }

  private boolean isUnchanged(MetadataResponse.TopicMetadata told) {
    return told.error() == Errors.NONE
        && told.topicId().toString().equals(topic.id())
        && told.partitionMetadata().size() == topic.ranges().size();
  }
}
