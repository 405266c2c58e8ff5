package io.varve.writer.stream;

import io.varve.cluster.api.WriterApi.TaskProgress;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.LogPosition;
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
  private static final class Partition {
    long cut;
    LogPosition published = LogPosition.at(0);
    long firstEnd;
    long end;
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
      partition.cut = position.offset();
      partition.published = position;
      partition.firstEnd = ends.applyAsLong(number);
      partition.end = partition.firstEnd;
      partitions.put(number, partition);
    });
  }

  /** Returns how many offsets that passes. */
  synchronized long advance(Map<Integer, LogPosition> next, Map<Integer, Long> ends) {
    long passed = 0;
    for (Map.Entry<Integer, LogPosition> step : next.entrySet()) {
      Partition partition = partition(step.getKey());
      passed += step.getValue().offset() - partition.published.offset();
      partition.published = step.getValue();
    }
    ends.forEach((number, end) -> partition(number).end = end);
    return passed;
  }

  private Partition partition(int number) {
    return Objects.requireNonNull(partitions.get(number));
  }

  /** What has been published since the last cut. */
  synchronized List<Advance> cut() {
    List<Advance> advances = new ArrayList<>();
    partitions.forEach((number, partition) -> {
      if (partition.published.offset() != partition.cut) {
        advances.add(new Advance(number, partition.cut, partition.published));
        partition.cut = partition.published.offset();
      }
    });
    return advances;
  }

  synchronized boolean knowsFirstEnds(IntPredicate among) {
    return unreached.stream().noneMatch(among::test);
  }

  /** Whether these partitions are published up to where they ended when the task started. */
  synchronized boolean reachedFirstEnds(IntPredicate among) {
    return partitions.entrySet().stream()
        .filter(each -> among.test(each.getKey()))
        .allMatch(each -> each.getValue().published.offset() >= each.getValue().firstEnd);
  }

  synchronized long lag() {
    return partitions.values().stream()
        .mapToLong(partition -> Math.max(0, partition.end - partition.published.offset()))
        .sum();
  }

  synchronized TaskProgress progress() {
    TaskProgress progress = new TaskProgress(new TreeMap<>(), new TreeMap<>());
    partitions.forEach((number, partition) -> {
      progress.read().put(number, partition.published.offset());
      progress.ends().put(number, partition.end);
    });
    return progress;
  }
}
