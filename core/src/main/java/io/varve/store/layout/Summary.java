package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.schema.Slots;
import io.varve.segment.DerivedRollup;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import io.varve.store.image.FileSet;
import io.varve.store.image.HeldFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * One layout's rollups of many files at once, at several grains. A query then finds a key once
 * instead of in every file, and reads a long window in a few coarse steps.
 *
 * <p>It answers for a bucket as long as the table has all of that bucket's {@link #members}.
 */
public final class Summary {
  private record Levels(long minTime, long maxTime, List<Rollup> projections, long slots)
      implements RollupSet {}

  /** No summary of other rows in this store ever has it. */
  public final long id;

  private final Interval span;
  private final List<HeldFile> members;
  private final FileSet files;
  private final List<DerivedRollup> rollups;
  private final NavigableMap<Long, Summary> details = new ConcurrentSkipListMap<>();

  /** The first has every rollup, and each next one lacks the coarsest of the one before. */
  private final List<RollupSet> levels = new ArrayList<>();

  /** The members are in the order of their buckets, and the rollups go from coarse to fine. */
  Summary(long id, Interval span, List<HeldFile> members, List<DerivedRollup> rollups) {
    this.id = id;
    this.span = span;
    this.members = List.copyOf(members);
    files = new FileSet(0, members);
    this.rollups = List.copyOf(rollups);
    long minTime =
        Math.max(span.start(), members.stream().mapToLong(HeldFile::minTime).min().orElseThrow());
    long maxTime =
        Math.min(span.end() - 1, members.stream().mapToLong(HeldFile::maxTime).max().orElseThrow());
    List<Rollup> all = rollups.stream().map(DerivedRollup::rollup).toList();
    for (int first = 0; first < all.size(); first++) {
      levels.add(
          new Levels(minTime, maxTime, List.copyOf(all.subList(first, all.size())), Slots.ALL));
    }
  }

  /**
   * The rollups from the coarsest that fits an {@link LayoutQuery#alignment} down. With few rows in
   * each grain, a coarser one that every boundary cuts would cost more searches than it saves rows.
   */
  public RollupSet fitting(long alignment) {
    for (RollupSet level : levels) {
      if (alignment % level.projections().getFirst().shape().grainMillis() == 0) {
        return level;
      }
    }
    return finest();
  }

  /** The same, for a reader that takes all its rows as those of some slots. */
  public RollupSet fitting(long alignment, long slots) {
    RollupSet level = fitting(alignment);
    return slots == Slots.ALL
        ? level
        : new Levels(level.minTime(), level.maxTime(), level.projections(), slots);
  }

  RollupSet finest() {
    return levels.getLast();
  }

  /** The files that it stands for, which answer for the times that are too fine for it. */
  public FileSet files() {
    return files;
  }

  /** Finer summaries of the same rows, each for one of its finest grains, by their starts. */
  public NavigableMap<Long, Summary> details() {
    return Collections.unmodifiableNavigableMap(details);
  }

  void addDetail(Summary detail) {
    details.put(detail.span.start(), detail);
  }

  /** Drops the other details. */
  void keepDetails(Set<Long> starts) {
    details.keySet().retainAll(starts);
  }

  public long finestGrain() {
    return finest().projections().getFirst().shape().grainMillis();
  }

  public Interval span() {
    return span;
  }

  List<HeldFile> members() {
    return members;
  }

  List<DerivedRollup> rollups() {
    return rollups;
  }

  /** Its own, and those of its details. */
  Stream<DerivedRollup> allRollups() {
    return Stream.concat(rollups.stream(), details.values().stream().flatMap(Summary::allRollups));
  }

  long bytes() {
    return allRollups().mapToLong(DerivedRollup::bytes).sum();
  }
}
