package io.varve.worker.merge;

import io.varve.timeline.Bucket;
import io.varve.timeline.Cuts;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.WaitingBackfill;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Grouping;
import io.varve.worker.env.Run;
import io.varve.worker.env.Team;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Follows one table's buckets that may need merging, so that a sweep need not visit the others. */
final class TableMerges {
  /** Appends are merged out of turn once a store may hold this share of an output of them. */
  private static final int PLENTY_SHARE = 12;

  /** A store with hot keys, or with several groups, may hold this many times the mean. */
  private static final int UNEVENNESS = 4;

  /** A bucket takes part in that if it has this share of them. */
  private static final int BUSY_BUCKET_SHARE = 8;

  /** A row with long strings counts as one for every so many of its bytes. */
  private static final int BYTES_PER_ROW = 128;

  /** Appends that {@link Capacity#weight weigh} less than this share of an output are a trickle. */
  private static final int TRICKLE_SHARE = 1_024;

  private static final Comparator<MergeTask.Plan> MOST_URGENT_FIRST =
      Comparator.comparingDouble(plan -> -plan.urgency());

  /** When a bucket last took an append, that append's commit, and whether it was a large one. */
  private record Appended(long nanos, long commit, boolean bulk) {}

  /**
   * A bucket with appends.
   *
   * @param sides the entries that this worker may merge
   * @param size in rows, of all workers' appends
   */
  private record Unmerged(Bucket bucket, List<List<Entry>> sides, long size) {}

  private final Capacity capacity;
  private final Map<Long, Appended> restless = new TreeMap<>();

  /** For each plan of the last background sweep, by its oldest origin, how many it has been in. */
  private Map<Long, Integer> sweepsWaited = Map.of();

  private final MergePace pace;
  private final CommitAges ages;
  private TableView table;
  private Timeline timeline = Timeline.EMPTY;
  private List<WaitingBackfill> backfills = List.of();

  /** Appends through this commit have had their turn. */
  private long dueThrough;

  private boolean awaitsTurn;

  TableMerges(TableView table, Capacity capacity, CommitAges ages, long now) {
    this.ages = ages;
    pace = new MergePace(now);
    this.table = table.withBuckets(List.of());
    this.capacity = capacity;
  }

  TableView table() {
    return table;
  }

  /** Whether the last sweep left appends that were not due. */
  boolean awaitsTurn() {
    return awaitsTurn;
  }

  /** Takes a later view of the table, and tells whether it brings new segments. */
  boolean update(TableView next, Timeline whole, long now) {
    boolean alike =
        next.schema().equals(table.schema()) && next.width().stored() == table.width().stored();
    TableView earlier = alike ? table : table.withBuckets(List.of());
    table = next;
    noteJobs(whole.jobs());
    timeline = whole;
    boolean[] appended = {false};
    next.forEachChangedBucket(
        earlier,
        (_, after) -> {
          if (after != null && !after.committed().isEmpty()) {
            Entry latest = after.committed().getLast();
            Appended known = restless.get(after.start());
            if (known == null || known.commit() < latest.lastCommit()) {
              restless.put(
                  after.start(),
                  new Appended(now, latest.lastCommit(), latest.appended() && !latest.fresh()));
              appended[0] |= latest.fresh();
            }
          }
        });
    if (appended[0]) {
      pace.noteAppend(now);
    }
    return appended[0];
  }

  /** The merges of new segments that are due, in rounds that each name a bucket once. */
  List<List<MergeTask.Plan>> prompt(Team team, Predicate<Entry> busy, long now) {
    Grouping grouping = groupingFor(team);
    MergePolicy policy = new MergePolicy(grouping, commit -> ages.of(commit, now));
    List<List<MergeTask.Plan>> rounds = new ArrayList<>();
    for (Unmerged due : due(unmerged(grouping, busy), grouping, now)) {
      List<List<Entry>> merges =
          due.sides().stream().flatMap(side -> policy.prompt(side).stream()).toList();
      for (int round = 0; round < merges.size(); round++) {
        if (round == rounds.size()) {
          rounds.add(new ArrayList<>());
        }
        List<Entry> inputs = merges.get(round);
        rounds.get(round).add(plan(due.bucket(), inputs, grouping, urgencyOfAppends(inputs)));
      }
    }
    // Among equals the latest buckets come first: they are the ones that dashboards watch.
    return rounds.stream()
        .map(round -> round.reversed().stream().sorted(MOST_URGENT_FIRST).toList())
        .toList();
  }

  /**
   * The oldest one's wait, times the root of their number. Commits measure the wait, since all
   * tables share them and they outlast a worker.
   */
  private double urgencyOfAppends(List<Entry> inputs) {
    LongSummaryStatistics commits =
        inputs.stream().filter(Entry::fresh).mapToLong(Entry::lastCommit).summaryStatistics();
    return (timeline.commit() - commits.getMin() + 1) * Math.sqrt((double) commits.getCount());
  }

  /** The buckets that have appends for this worker. */
  private List<Unmerged> unmerged(Grouping grouping, Predicate<Entry> busy) {
    List<Unmerged> unmerged = new ArrayList<>();
    for (long start : restless.keySet()) {
      Bucket bucket = table.bucket(start);
      if (bucket != null && bucket.committed().stream().anyMatch(Entry::fresh)) {
        List<List<Entry>> sides = sidesOf(bucket);
        unmerged.add(
            new Unmerged(
                bucket,
                sides.stream().map(side -> free(bucket, side, grouping, busy)).toList(),
                freshIn(sides).filter(busy.negate()).mapToLong(TableMerges::sizeOf).sum()));
      }
    }
    unmerged.removeIf(each -> freshIn(each.sides()).findAny().isEmpty());
    return unmerged;
  }

  /** A bucket is due on the table's turn, or sooner if its rows would crowd the stores. */
  private List<Unmerged> due(List<Unmerged> all, Grouping grouping, long now) {
    int outputRows = capacity.outputRows(table.schema());
    long plenty = (long) Math.max(1, grouping.shares() / UNEVENNESS) * outputRows / PLENTY_SHARE;
    boolean crowded = all.stream().mapToLong(Unmerged::size).sum() >= plenty;
    Predicate<Unmerged> isDue =
        each ->
            (crowded && each.size() >= plenty / BUSY_BUCKET_SHARE)
                || freshIn(each.sides()).anyMatch(entry -> entry.lastCommit() <= dueThrough);
    List<Unmerged> others = all.stream().filter(isDue.negate()).toList();
    List<Entry> waiting = others.stream().flatMap(each -> freshIn(each.sides())).toList();
    boolean trickle =
        capacity.weight(Run.rowsOf(waiting), waiting.size()) < outputRows / TRICKLE_SHARE;
    if (!waiting.isEmpty()
        && (others.stream().mapToLong(Unmerged::size).sum() >= plenty
            || pace.takeTurn(trickle, now))) {
      dueThrough = timeline.commit();
    }
    List<Unmerged> due = all.stream().filter(isDue).toList();
    awaitsTurn = due.size() < all.size();
    return due;
  }

  private static Stream<Entry> freshIn(List<List<Entry>> sides) {
    return sides.stream().flatMap(List::stream).filter(Entry::fresh);
  }

  private static long sizeOf(Entry entry) {
    return Math.max(Run.rowsOf(entry), entry.stored().file().length() / BYTES_PER_ROW);
  }

  private Grouping groupingFor(Team team) {
    return new Grouping(table.schema(), table.width(), capacity, team);
  }

  /** Merges of older segments, by their wait over the root of their cost. */
  List<MergeTask.Plan> background(Team team, Predicate<Entry> busy, long now) {
    Grouping grouping = groupingFor(team);
    MergePolicy policy = new MergePolicy(grouping, commit -> ages.of(commit, now));
    List<MergeTask.Plan> plans = new ArrayList<>();
    Map<Long, Integer> waited = new HashMap<>();
    restless
        .entrySet()
        .removeIf(watched -> {
          Bucket bucket = table.bucket(watched.getKey());
          if (bucket == null || bucket.sides().stream().allMatch(policy::isAtRest)) {
            return true;
          }
          Duration sinceAppend = Duration.ofNanos(now - watched.getValue().nanos());
          boolean bulk = watched.getValue().bulk();
          sidesOf(bucket).reversed().stream()
              .filter(side -> !isBeingReplaced(bucket, side))
              .map(side -> policy.background(free(bucket, side, grouping, busy), sinceAppend, bulk))
              .filter(inputs -> !inputs.isEmpty())
              .findFirst()
              .ifPresent(inputs -> {
                long oldest = inputs.stream().mapToLong(Entry::origin).min().orElseThrow();
                int sweeps = sweepsWaited.getOrDefault(oldest, 0) + 1;
                waited.put(oldest, sweeps);
                double cost = (double) capacity.weight(Run.rowsOf(inputs), inputs.size());
                plans.add(plan(bucket, inputs, grouping, sweeps / Math.sqrt(cost)));
              });
          return false;
        });
    sweepsWaited = waited;
    plans.sort(MOST_URGENT_FIRST);
    return plans;
  }

  private List<List<Entry>> sidesOf(Bucket bucket) {
    return Cuts.of(timeline, table, bucket).andThoseOf(backfills, bucket).sides(bucket);
  }

  @SuppressWarnings("ReferenceEquality") // Most commits leave the very same list.
  private void noteJobs(List<Job> jobs) {
    if (jobs != timeline.jobs()) {
      backfills = WaitingBackfill.of(jobs, table).stream().filter(each -> each.job() != 0).toList();
    }
  }

  /** Such rows are about to be hidden, so only their appends are worth merging. */
  private boolean isBeingReplaced(Bucket bucket, List<Entry> side) {
    return timeline.locks().stream()
        .anyMatch(lock ->
            lock.table().equals(table.name()) && lock.hasInInput(bucket.start(), side.getFirst()));
  }

  private static MergeTask.Plan plan(
      Bucket bucket, List<Entry> inputs, Grouping grouping, double urgency) {
    return new MergeTask.Plan(
        bucket.start(), inputs, grouping.groupsFor(inputs, bucket.committed()), urgency);
  }

  /** The entries that are this worker's to merge, and that nothing else is using. */
  private List<Entry> free(
      Bucket bucket, List<Entry> side, Grouping grouping, Predicate<Entry> busy) {
    Team team = grouping.team();
    int owner = team.ownerOf(table.id(), bucket.start());
    boolean shared = grouping.isShared(bucket.committed());
    int mergeRows = capacity.packRows(table.schema());
    return side.stream()
        .filter(
            entry -> team.isSelf(shared ? team.sharerOf(entry, owner, table, mergeRows) : owner))
        .filter(busy.negate())
        .toList();
  }
}
