package io.varve.writer.stream;

import io.varve.cluster.api.WriterApi.TaskProgress;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.PackedRecords;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** How far a task has come in each partition. Progress is read from other threads. */
final class Offsets {
  /**
   * Reading pauses once a partition has this many records that are published and not committed. It
   * bounds what a successor has to read again, whatever the records' size and the table's width.
   */
  static final int MAX_UNCOMMITTED_RECORDS = 1 << 19;

  private static final class Partition {
    LogPosition cut = LogPosition.at(0);
    LogPosition published = LogPosition.at(0);
    long firstEnd;
    long end;

    /** Since the task began. Offsets would count gaps too. */
    long records;

    long recordsCut;
    long recordsCommitted;
  }

  private final SortedMap<Integer, Partition> partitions = new TreeMap<>();

  /** Those that have had no leader since the task began, so that their ends are not known. */
  private final Set<Integer> unreached = new TreeSet<>();

  /** Takes up the partitions that it has not started yet, if their ends are known. */
  synchronized void start(Map<Integer, LogPosition> committed, IntToLongFunction ends) {
    committed.forEach((number, position) -> {
      if (partitions.containsKey(number)) {
        return;
      }
      if (ends.applyAsLong(number) < 0) {
        unreached.add(number);
        return;
      }
      unreached.remove(number);
      Partition partition = new Partition();
      partition.cut = position;
      partition.published = position;
      partition.firstEnd = ends.applyAsLong(number);
      partition.end = partition.firstEnd;
      partitions.put(number, partition);
    });
  }

  /** Returns how many offsets that passes. */
  synchronized long advance(Records published) {
    count(PackedRecords.of(published.records()));
    long passed = 0;
    for (Map.Entry<Integer, LogPosition> step : published.next().entrySet()) {
      Partition partition = partition(step.getKey());
      passed += step.getValue().offset() - partition.published.offset();
      partition.published = step.getValue();
    }
    published.ends().forEach((number, end) -> partition(number).end = end);
    return passed;
  }

  private void count(PackedRecords records) {
    int runStart = 0;
    for (int i = 1; i <= records.size(); i++) {
      int number = records.partition(runStart);
      if (i == records.size() || records.partition(i) != number) {
        partition(number).records += i - runStart;
        runStart = i;
      }
    }
  }

  private Partition partition(int number) {
    return Objects.requireNonNull(partitions.get(number));
  }

  /** The next offset of each of these partitions, or 0 where that is not known. */
  synchronized List<Long> published(List<Integer> numbers) {
    return numbers.stream()
        .map(number -> partitions.containsKey(number) ? partition(number).published.offset() : 0)
        .toList();
  }

  /** Where each partition's published records end. */
  synchronized Map<Integer, LogPosition> positions() {
    Map<Integer, LogPosition> positions = new TreeMap<>();
    partitions.forEach((number, partition) -> positions.put(number, partition.published));
    return positions;
  }

  /** The ends of the partitions that are not published that far. */
  synchronized Map<Integer, Long> unreadEnds() {
    Map<Integer, Long> ends = new TreeMap<>();
    partitions.forEach((number, partition) -> {
      if (partition.published.offset() < partition.end) {
        ends.put(number, partition.end);
      }
    });
    return ends;
  }

  /** What has been published since the last cut. */
  synchronized List<Advance> cut() {
    List<Advance> advances = new ArrayList<>();
    partitions.forEach((number, partition) -> {
      if (partition.published.offset() != partition.cut.offset()
          || partition.published.print() != partition.cut.print()) {
        advances.add(new Advance(number, partition.cut.offset(), partition.published));
        partition.cut = partition.published;
      }
      partition.recordsCut = partition.records;
    });
    return advances;
  }

  synchronized void commitCut() {
    partitions.values().forEach(partition -> partition.recordsCommitted = partition.recordsCut);
  }

  /** The most records that any partition has published and not committed. */
  synchronized long mostUncommitted() {
    long most = 0;
    for (Partition partition : partitions.values()) {
      most = Math.max(most, partition.records - partition.recordsCommitted);
    }
    return most;
  }

  /**
   * Whether each of these partitions is published as far as an earlier task can have shown it: to
   * where it ended when this one started, or for as many records as a task leaves uncommitted.
   */
  synchronized boolean passedPredecessors(IntPredicate among) {
    return unreached.stream().noneMatch(among::test)
        && partitions.entrySet().stream()
            .filter(each -> among.test(each.getKey()))
            .map(Map.Entry::getValue)
            .allMatch(each ->
                each.published.offset() >= each.firstEnd
                    || each.records >= MAX_UNCOMMITTED_RECORDS + RecordSource.MAX_RECORDS);
  }

  /** The offsets that could be read now in some partitions. */
  synchronized long lag(IntPredicate among) {
    return partitions.entrySet().stream()
        .filter(each -> among.test(each.getKey()))
        .map(Map.Entry::getValue)
        .mapToLong(partition -> Math.max(0, partition.end - partition.published.offset()))
        .sum();
  }

  /** It takes the later of its own ends and these, which count open transactions too. */
  synchronized TaskProgress progress(Map<Integer, Long> heardEnds) {
    TaskProgress progress = new TaskProgress(new TreeMap<>(), new TreeMap<>());
    partitions.forEach((number, partition) -> {
      progress.read().put(number, partition.published.offset());
      progress.ends().put(number, Math.max(partition.end, heardEnds.getOrDefault(number, 0L)));
    });
    return progress;
  }
}
