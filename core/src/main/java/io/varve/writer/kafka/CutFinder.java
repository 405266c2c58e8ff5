package io.varve.writer.kafka;

import static java.util.Objects.requireNonNull;

import io.varve.base.Clock;
import io.varve.cluster.api.WriterApi.TopicCut;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.CutDoubts;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.command.LogPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Finds where a topic's committed records end right now. It first takes the offsets that fix that
 * moment, and only then does what may take long. Its calls block.
 */
record CutFinder(TopicWatch watch) {
  /** Tasks wait for the ends meanwhile. */
  private static final Duration LONGEST_SCAN =
      Duration.ofMillis(BackfillCut.PAUSE_MILLIS - 2 * BackfillCut.STEP_MILLIS);

  /** For the replies of all brokers at once. */
  private static final int SCAN_BYTES = 32 << 20;

  /** {@code leaders} has the epochs that were known then. */
  private record Moment(
      Uuid topicId,
      List<Optional<Integer>> leaders,
      Map<Integer, LogPosition> highWatermarks,
      Map<Integer, LogPosition> lastStable,
      long nanos) {}

  TopicCut find() {
    KafkaLink link = watch.link();
    Moment moment = look();
    TopicWatch.requireNone(link.confirmLeadersBriefly());
    if (!moment.leaders().equals(leaders())) {
      moment = look();
    }
    return cutAt(moment, link.awaitsOpinions());
  }

  private Moment look() {
    List<Integer> all = partitions();
    Uuid id = watch.link().topicId();
    List<Optional<Integer>> leaders = leaders();
    var ends = ofEach(all, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
    var stable = ofEach(all, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
    return new Moment(id, leaders, ends, stable, Clock.SYSTEM.nanos());
  }

  private TopicCut cutAt(Moment moment, boolean unconfirmed) {
    Map<Integer, UnstableTail> tails = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    moment
        .highWatermarks()
        .forEach((partition, end) -> {
          long stable = requireNonNull(moment.lastStable().get(partition)).offset();
          tails.put(partition, new UnstableTail(Math.min(stable, end.offset()), end.offset()));
          epochs.put(partition, watch.epochOf(partition, end));
        });
    var starts =
        ofEach(
            tails.keySet(), ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
    watch.link().awaitRefresh();
    if (partitions().size() > tails.size() || !watch.link().topicId().equals(moment.topicId())) {
      throw new IllegalStateException("it is being changed.");
    }
    boolean read = scan(tails, epochs, moment.nanos() + LONGEST_SCAN.toNanos());
    Map<Integer, Long> ends = new TreeMap<>();
    Map<Integer, List<KeptOffsets.Span>> open = new TreeMap<>();
    tails.forEach((partition, tail) -> {
      if (tail.end() > requireNonNull(starts.get(partition)).offset()) {
        ends.put(partition, tail.end());
        open.put(partition, tail.openBeforeEnd());
      }
    });
    var kept = new KeptOffsets(open);
    boolean exact = read && kept.count() <= KeptOffsets.MAX_SPANS;
    return new TopicCut(
        moment.topicId().toString(),
        ends,
        exact ? kept : KeptOffsets.NONE,
        new CutDoubts(!exact, unconfirmed ? epochs : Map.of()),
        Duration.ofNanos(Clock.SYSTEM.nanos() - moment.nanos()).toMillis());
  }

  private List<Integer> partitions() {
    return IntStream.range(0, watch.link().partitionCount()).boxed().toList();
  }

  private List<Optional<Integer>> leaders() {
    return partitions().stream().map(each -> watch.link().leaderOf(each).epoch).toList();
  }

  private Map<Integer, LogPosition> ofEach(
      Collection<Integer> all, long which, IsolationLevel level) {
    Map<Integer, LogPosition> found = watch.offsets(all, which, level);
    if (found.size() < all.size()) {
      throw new KafkaException("a partition's leader does not answer.");
    }
    return found;
  }

  /** Asks all leaders at once, each for all of its partitions. Says whether it has read all. */
  private boolean scan(
      Map<Integer, UnstableTail> tails, Map<Integer, Integer> epochs, long deadline) {
    Map<Integer, UnstableTail> unread = new TreeMap<>(tails);
    unread.values().removeIf(UnstableTail::isRead);
    while (!unread.isEmpty() && Clock.SYSTEM.nanos() - deadline < 0) {
      var shares = watch.byLeader(List.copyOf(unread.keySet()));
      Map<Integer, AbstractRequest.Builder<?>> requests = new HashMap<>();
      for (List<Integer> led : shares) {
        List<FetchPartition> wanted =
            led.stream()
                .map(partition ->
                    new FetchPartition()
                        .setPartition(partition)
                        .setCurrentLeaderEpoch(requireNonNull(epochs.get(partition)))
                        .setFetchOffset(requireNonNull(unread.get(partition)).next())
                        .setPartitionMaxBytes(
                            Math.max(SCAN_BYTES / unread.size(), KafkaLink.MAX_FETCH_BYTES)))
                .toList();
        requests.put(led.getFirst(), fetch(wanted, SCAN_BYTES / shares.size()));
      }
      Map<Integer, AbstractResponse> replies = watch.callAll(requests);
      for (int first : requests.keySet()) {
        if (!(replies.get(first) instanceof FetchResponse reply)) {
          throw new KafkaException(watch.link().whyUnserved(first));
        }
        pass(reply, unread);
      }
      unread.values().removeIf(UnstableTail::isRead);
    }
    return unread.isEmpty();
  }

  private AbstractRequest.Builder<?> fetch(List<FetchPartition> wanted, int bytes) {
    KafkaLink link = watch.link();
    var topic =
        new FetchTopic().setTopic(link.topic()).setTopicId(link.topicId()).setPartitions(wanted);
    return Fetcher.byTopicId(
        new FetchRequestData()
            .setMaxBytes(bytes)
            .setIsolationLevel(IsolationLevel.READ_UNCOMMITTED.id())
            .setTopics(List.of(topic)));
  }

  /** A reply under a quota has no partition. */
  private static void pass(FetchResponse reply, Map<Integer, UnstableTail> tails) {
    reply.error().maybeThrow();
    for (var topic : reply.data().responses()) {
      for (var answer : topic.partitions()) {
        Errors.forCode(answer.errorCode()).maybeThrow();
        UnstableTail tail = requireNonNull(tails.get(answer.partitionIndex()));
        FetchResponse.recordsOrFail(answer).batches().forEach(tail::pass);
      }
    }
  }
}
