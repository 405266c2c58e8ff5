package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileSet;
import io.varve.store.image.HeldFile;
import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How to read one state of a bucket group with a layout's summaries, so that each file counts once.
 *
 * @param lasting with {@code loose}, the files that no stretch stands for
 * @param readers the {@link HeldFile#readers} of all the files that the summaries stand for
 */
public record GroupCover(
    BucketGroup group, List<Stretch> stretches, FileSet lasting, FileSet loose, long readers) {
  /** Neighbouring buckets in which all of a summary's files are still the table's. */
  public record Stretch(Summary summary, Interval buckets) {
    public long minTime() {
      return Math.max(buckets.start(), summary.finest().minTime());
    }

    public long maxTime() {
      return Math.min(buckets.end() - 1, summary.finest().maxTime());
    }
  }

  /** The starts, in order, of the buckets that have lost any of some files. */
  static Set<Long> changedBuckets(
      List<HeldFile> files, Predicate<HeldFile> present, Granularity bucket) {
    Set<Long> changed = new TreeSet<>();
    for (HeldFile file : files) {
      if (!present.test(file)) {
        changed.add(bucket.floor(file.minTime()));
      }
    }
    return changed;
  }

  static GroupCover of(BucketGroup group, List<Summary> summaries, Granularity bucket) {
    Map<CachedSegment, HeldFile> rest = new Reference2ObjectLinkedOpenHashMap<>();
    TableFiles.of(group).forEach(file -> rest.put(file.copy(), file));
    List<Stretch> stretches = new ArrayList<>();
    long readers = 0;
    for (Summary summary : summaries) {
      Set<Long> changed =
          changedBuckets(summary.members(), file -> file.equals(rest.get(file.copy())), bucket);
      for (HeldFile file : summary.members()) {
        if (!changed.contains(bucket.floor(file.minTime()))) {
          rest.remove(file.copy());
          readers |= file.readers(Slots.ALL);
        }
      }
      changed.add(summary.span().end());
      long from = summary.span().start();
      for (long to : changed) {
        if (from < to) {
          stretches.add(new Stretch(summary, new Interval(from, to)));
        }
        from = to + bucket.millis();
      }
    }
    List<HeldFile> loose = new ArrayList<>();
    group.loose().collect(0, group.loose().size(), Slots.ALL, loose);
    loose.removeIf(file -> rest.remove(file.copy()) == null);
    List<HeldFile> lasting = new ArrayList<>(rest.values());
    lasting.sort(Comparator.comparingLong(HeldFile::minTime));
    return new GroupCover(
        group, stretches, new FileSet(0, lasting), new FileSet(0, loose), readers);
  }
}
