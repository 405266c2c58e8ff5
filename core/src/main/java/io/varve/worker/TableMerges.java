package io.varve.worker;

import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Follows one table's buckets that may need merging, so that a sweep need not visit the others. */
final class TableMerges {
  /** When a bucket last took an append, and that append's commit. */
  private record Appended(long nanos, long commit) {}

  private final Capacity capacity;
  private final Map<Long, Appended> restless = new TreeMap<>();
  private TableView table;
  private List<ReplaceLock> locks = List.of();

  TableMerges(TableView table, Capacity capacity) {
    this.table = table.withBuckets(List.of());
    this.capacity = capacity;
  }

  TableView table() {
    return table;
  }

  /** Takes a later view of the table, and tells whether it brings new segments. */
  boolean update(TableView next, List<ReplaceLock> allLocks, long now) {
    TableView earlier = next.schema().equals(table.schema()) ? table : table.withBuckets(List.of());
    table = next;
    locks = allLocks.stream().filter(lock -> lock.table().equals(next.name())).toList();
    boolean[] appended = {false};
    next.forEachChangedBucket(
        earlier,
        (_, after) -> {
          if (after != null && !after.committed().isEmpty()) {
            Entry latest = after.committed().getLast();
            Appended known = restless.get(after.start());
            if (known == null || known.commit() < latest.lastCommit()) {
              restless.put(after.start(), new Appended(now, latest.lastCommit()));
              appended[0] |= MergePolicy.isNew(latest);
            }
          }
        });
    return appended[0];
  }

  /** Merges of new segments, in rounds that each name a bucket once. */
  List<List<MergeTask.Plan>> prompt(LongPredicate owned, Predicate<Entry> busy) {
    MergePolicy policy = new MergePolicy(table.schema(), capacity);
    List<List<MergeTask.Plan>> rounds = new ArrayList<>();
    for (long start : restless.keySet()) {
      Bucket bucket = table.bucket(start);
      if (bucket != null && owned.test(start)) {
        List<List<Entry>> merges = policy.prompt(free(bucket, busy));
        for (int round = 0; round < merges.size(); round++) {
          if (round == rounds.size()) {
            rounds.add(new ArrayList<>());
          }
          rounds.get(round).add(new MergeTask.Plan(start, merges.get(round)));
        }
      }
    }
    // The latest buckets first: they are the ones that dashboards watch.
    return rounds.stream().map(List::reversed).toList();
  }

  /** Merges of older segments, cheapest first. */
  List<MergeTask.Plan> background(LongPredicate owned, Predicate<Entry> busy, long now) {
    MergePolicy policy = new MergePolicy(table.schema(), capacity);
    List<MergeTask.Plan> plans = new ArrayList<>();
    restless
        .entrySet()
        .removeIf(watched -> {
          Bucket bucket = table.bucket(watched.getKey());
          if (bucket == null || policy.isAtRest(bucket.committed())) {
            return true;
          }
          if (owned.test(bucket.start())) {
            Duration sinceAppend = Duration.ofNanos(now - watched.getValue().nanos());
            List<Entry> inputs = policy.background(free(bucket, busy), sinceAppend);
            if (!inputs.isEmpty()) {
              plans.add(new MergeTask.Plan(bucket.start(), inputs));
            }
          }
          return false;
        });
    plans.sort(Comparator.comparingLong(plan -> plan.weight(capacity)));
    return plans;
  }

  private List<Entry> free(Bucket bucket, Predicate<Entry> busy) {
    return bucket.committed().stream()
        .filter(entry ->
            !busy.test(entry)
                && locks.stream().noneMatch(lock -> lock.freezes(bucket.start(), entry)))
        .toList();
  }
}
