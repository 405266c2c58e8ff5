package io.varve.timeline;

import io.varve.base.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * What limits the merges of one bucket. The catalog refuses a merge by this, and workers plan by
 * it, so a new kind of cut is added in {@link #of} alone.
 *
 * @param positions the commits that no entry may have rows on both sides of
 * @param frozenThrough no merge may take an entry through this commit
 * @param backfills those whose stranded entries no merge may take
 */
public record Cuts(
    NavigableSet<Long> positions, long frozenThrough, List<WaitingBackfill> backfills) {
  public static Cuts of(Timeline timeline, TableView table, Bucket bucket) {
    NavigableSet<Long> positions = new TreeSet<>();
    positions.add(bucket.undoCut());
    table.rollups().over(bucket.start()).forEach(each -> positions.add(each.cutOf(bucket.start())));
    new BackfillCuts(table).positionsOver(bucket.start()).forEach(positions::add);
    long frozenThrough = 0;
    ReplaceLock lock =
        timeline.lockOver(table.name(), new Interval(bucket.start(), bucket.start() + 1));
    if (lock != null) {
      positions.add(lock.cut());
      frozenThrough = freezesInput(timeline, lock) ? lock.cut() : 0;
    }
    for (Carry carry : table.inbox().carries()) {
      if (carry.covers(bucket.start())) {
        frozenThrough = Math.max(frozenThrough, carry.through());
      }
    }
    List<WaitingBackfill> backfills =
        table.arrivals().stream()
            .filter(arrival -> arrival.cut() == null && arrival.interval().contains(bucket.start()))
            .map(arrival -> WaitingBackfill.of(arrival, table))
            .toList();
    backfills.forEach(backfill -> positions.add(backfill.cut()));
    return new Cuts(positions, frozenThrough, backfills);
  }

  /**
   * An edit names the entries that it changes. The rows that an erasure hides must not come to
   * share an object with rows that it carries.
   */
  private static boolean freezesInput(Timeline timeline, ReplaceLock lock) {
    Job job = timeline.job(lock.job());
    return job != null && (job.spec().kind().edits() || job.spec().mode() == JobSpec.Mode.FINAL);
  }

  /**
   * Workers also keep these apart. The catalog need not, as such a backfill looks before it cuts.
   */
  public Cuts andThoseOf(List<WaitingBackfill> waiting, Bucket bucket) {
    NavigableSet<Long> more = new TreeSet<>(positions);
    waiting.stream()
        .filter(backfill -> backfill.interval().contains(bucket.start()))
        .forEach(backfill -> more.add(Math.max(backfill.cut(), bucket.version())));
    return new Cuts(more, frozenThrough, backfills);
  }

  public boolean freezes(Entry entry) {
    return entry.lastCommit() <= frozenThrough
        || backfills.stream().anyMatch(backfill -> backfill.isStranded(entry));
  }

  /** Whether a cut lies between the first and the last commit of some rows. */
  public boolean separate(long firstCommit, long lastCommit) {
    return !positions.subSet(firstCommit, lastCommit).isEmpty();
  }

  /** The bucket's entries that are not frozen, oldest first, in groups that no merge may mix. */
  public List<List<Entry>> sides(Bucket bucket) {
    List<List<Entry>> sides = new ArrayList<>();
    int from = bucket.committedThrough(frozenThrough).size();
    for (long cut : positions.tailSet(frozenThrough)) {
      int to = bucket.committedThrough(cut).size();
      sides.add(bucket.committed().subList(from, to));
      from = to;
    }
    sides.add(bucket.committed().subList(from, bucket.committed().size()));
    if (!backfills.isEmpty()) {
      sides.replaceAll(side -> side.stream().filter(entry -> !freezes(entry)).toList());
    }
    sides.removeIf(List::isEmpty);
    return sides;
  }
}
