package io.varve.writer.stream;

import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import io.varve.writer.source.RecordSource.Topic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells an heir whether what it finds can give the rows that its predecessors showed.
 *
 * @param marks for each partition that is owed, where those rows end, and their latest possible
 *     epoch
 */
record ShownMarks(Map<Integer, LogPosition> marks) {
  private static final LogPosition NONE = LogPosition.at(0);

  long offsetOf(int partition) {
    return marks.getOrDefault(partition, NONE).offset();
  }

  int epochOf(int partition) {
    return marks.getOrDefault(partition, NONE).epoch();
  }

  /** The partitions whose logs end before those rows do. */
  List<Integer> lostBy(Topic topic) {
    return marks.keySet().stream()
        .filter(partition -> {
          OffsetRange range = topic.ranges().get(partition);
          return range.known() && range.latest() < offsetOf(partition);
        })
        .toList();
  }

  /** The partitions in which a later leader has put other records in their place. */
  Set<Integer> replacedIn(Records records) {
    return owedOf(records)
        .filter(record -> record.epoch() > epochOf(record.partition()))
        .map(SourceRecord::partition)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * No cut passes a record that is blamed or has no schema before it is committed, so each of these
   * was read.
   */
  @Nullable String whyUnreadable(Records records, SuspectRecords suspects) {
    return owedOf(records)
        .filter(record -> record.lacksSchema() || suspects.blameOf(record) != null)
        .findFirst()
        .map(record ->
            "Queries have shown the record at offset %d of partition %d, so the stream waits%s."
                .formatted(
                    record.offset(),
                    record.partition(),
                    record.lacksSchema()
                        ? " for its " + record.problem()
                        : " before it tries again: " + suspects.blameOf(record)))
        .orElse(null);
  }

  private Stream<SourceRecord> owedOf(Records records) {
    return marks.isEmpty()
        ? Stream.empty()
        : records.records().stream()
            .filter(record -> record.offset() < offsetOf(record.partition()));
  }

  /** Without the marks that reading has reached. */
  ShownMarks beyond(Map<Integer, LogPosition> positions) {
    if (marks.isEmpty()) {
      return this;
    }
    Map<Integer, LogPosition> left = new TreeMap<>(marks);
    left.keySet()
        .removeIf(partition ->
            !positions.containsKey(partition)
                || positions.get(partition).offset() >= offsetOf(partition));
    return new ShownMarks(left);
  }
}
