package io.varve.writer.stream;

import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.OlderColumns;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records whose rows earlier tasks may have shown. An heir stores them even if it stalls.
 *
 * @param below where they end. A partition that is not listed may owe any.
 */
record OwedRecords(Map<Integer, Long> below, Map<Integer, List<OlderColumns>> older) {
  static final int ALL_COLUMNS = Integer.MAX_VALUE;

  /** How many of the table's columns a record is read with. */
  int columnsOf(SourceRecord record) {
    for (OlderColumns kept : older.getOrDefault(record.partition(), List.of())) {
      if (record.offset() < kept.below()) {
        return kept.count();
      }
    }
    return ALL_COLUMNS;
  }

  /** How many records, from the first on, are read with the same columns. */
  int firstRunOf(List<SourceRecord> records) {
    int columns = columnsOf(records.getFirst());
    return older.isEmpty()
        ? records.size()
        : (int) records.stream().takeWhile(record -> columnsOf(record) == columns).count();
  }

  /** Those of a fetch that follow what is published. */
  Records among(Records fetched, Map<Integer, LogPosition> published) {
    List<SourceRecord> owed = new ArrayList<>();
    Map<Integer, LogPosition> next = new TreeMap<>();
    for (SourceRecord record : fetched.records()) {
      long end = endOf(record.partition());
      if (record.offset() < end) {
        owed.add(record);
      }
      if (record.offset() >= end - 1) {
        next.computeIfAbsent(
            record.partition(),
            _ -> record.offset() < end ? record.next() : new LogPosition(end, record.epoch()));
      }
    }
    fetched
        .next()
        .forEach((partition, after) ->
            next.putIfAbsent(
                partition,
                after.offset() <= endOf(partition)
                    ? after
                    : new LogPosition(endOf(partition), after.epoch())));
    next.keySet().removeIf(partition -> !remainAt(partition, published.get(partition)));
    return new Records(owed, next, fetched.ends());
  }

  boolean remainAt(int partition, @Nullable LogPosition published) {
    return published == null || published.offset() < endOf(partition);
  }

  /** Whether some remain, leaving out the partitions that may owe any. */
  boolean areKnownToRemain(Map<Integer, LogPosition> published) {
    return published.entrySet().stream()
        .anyMatch(each ->
            endOf(each.getKey()) != Long.MAX_VALUE && remainAt(each.getKey(), each.getValue()));
  }

  private long endOf(int partition) {
    return below.getOrDefault(partition, Long.MAX_VALUE);
  }
}
