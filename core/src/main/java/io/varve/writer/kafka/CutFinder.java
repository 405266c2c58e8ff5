package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.cluster.api.WriterApi.TopicCut;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.CutDoubts;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.writer.source.RecordSource.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Finds where a topic's committed records end right now. It leaves for later what would take long,
 * and says so in the cut's {@link CutDoubts}. Its calls block.
 */
record CutFinder(TopicWatch watch) {
  /** A cut that takes longer counts as found late, wherever it lies. */
  private static final Duration LONGEST_SCAN = Duration.ofMillis(BackfillCut.STEP_MILLIS + 100);

  TopicCut find() {
    KafkaLink link = watch.link();
    link.awaitRefresh();
    TopicWatch.requireNone(link.confirmLeadersBriefly());
    boolean unconfirmed = link.awaitsOpinions();
    Topic topic = TopicWatch.whole(watch.look(false));
    long deadline = Clock.SYSTEM.nanos() + LONGEST_SCAN.toNanos();
    Map<Integer, Long> ends = new TreeMap<>();
    Map<Integer, List<Long>> opened = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    for (int partition = 0; partition < topic.ranges().size(); partition++) {
      OffsetRange range = topic.ranges().get(partition);
      var tail = new UnstableTail(topic.readableEnd(partition), range.latest());
      while (!tail.isRead() && Clock.SYSTEM.nanos() - deadline < 0) {
        for (RecordBatch batch : fetch(partition, range.epoch(), tail.next()).batches()) {
          tail.pass(batch);
        }
      }
      if (tail.end() > range.earliest()) {
        ends.put(partition, tail.end());
      }
      opened.put(partition, tail.openedBeforeEnd());
      if (unconfirmed) {
        epochs.put(partition, range.epoch());
      }
    }
    opened.values().removeIf(List::isEmpty);
    return new TopicCut(topic.id(), ends, new CutDoubts(opened, epochs));
  }

  private Records fetch(int partition, int epoch, long offset) {
    KafkaLink link = watch.link();
    var wanted =
        new FetchPartition()
            .setPartition(partition)
            .setCurrentLeaderEpoch(epoch)
            .setFetchOffset(offset)
            .setPartitionMaxBytes(KafkaLink.MAX_FETCH_BYTES);
    var topic =
        new FetchTopic()
            .setTopic(link.topic())
            .setTopicId(link.topicId())
            .setPartitions(List.of(wanted));
    var request =
        new FetchRequestData()
            .setMaxBytes(KafkaLink.MAX_FETCH_BYTES)
            .setIsolationLevel(IsolationLevel.READ_UNCOMMITTED.id())
            .setTopics(List.of(topic));
    if (!(watch.call(partition, Fetcher.byTopicId(request)) instanceof FetchResponse reply)) {
      throw new KafkaException(link.whyUnserved(partition));
    }
    reply.error().maybeThrow();
    // A reply under a quota has no partition.
    PartitionData answer =
        reply.data().responses().stream()
            .flatMap(each -> each.partitions().stream())
            .findFirst()
            .orElseGet(PartitionData::new);
    Errors.forCode(answer.errorCode()).maybeThrow();
    return FetchResponse.recordsOrFail(answer);
  }
}
