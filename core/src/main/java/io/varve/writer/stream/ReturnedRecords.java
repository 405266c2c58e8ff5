package io.varve.writer.stream;

import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LostRecords;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Knows the committed records that one unclean election took, when another brings them back. */
record ReturnedRecords(Map<Integer, List<LostRecords>> lost) {
  Records leftOutOf(Records records) {
    if (lost.isEmpty()) {
      return records;
    }
    List<SourceRecord> others =
        records.records().stream()
            .filter(record ->
                lostBy(record).stream()
                    .noneMatch(some -> some.include(record.offset(), record.epoch())))
            .toList();
    return records.with(others);
  }

  /** By partition, those that a record may be among, or may not. */
  Map<Integer, LostRecords> doubtedIn(Records records) {
    Map<Integer, LostRecords> doubted = new TreeMap<>();
    if (!lost.isEmpty()) {
      for (SourceRecord record : leftOutOf(records).records()) {
        lostBy(record).stream()
            .filter(some -> some.mayInclude(record.offset(), record.epoch()))
            .forEach(some -> doubted.putIfAbsent(record.partition(), some));
      }
    }
    return doubted;
  }

  /** Without the partitions that reading has taken past all of them. */
  ReturnedRecords beyond(Map<Integer, LogPosition> positions) {
    if (lost.isEmpty()) {
      return this;
    }
    Map<Integer, List<LostRecords>> left = new TreeMap<>();
    positions.forEach((partition, position) -> {
      List<LostRecords> all = lost.getOrDefault(partition, List.of());
      if (all.stream().anyMatch(some -> position.offset() < some.to())) {
        left.put(partition, all);
      }
    });
    return new ReturnedRecords(left);
  }

  private List<LostRecords> lostBy(SourceRecord record) {
    return lost.getOrDefault(record.partition(), List.of());
  }
}
