package io.varve.timeline;

import io.varve.base.Interval;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Tells whether a table gives the answers that it gave at an earlier commit. Merges, rollups and
 * the state of streams and erasures do not count. In doubt, the answer is no.
 */
@SuppressWarnings("ReferenceEquality") // Timelines share what has not changed.
public final class SameRows {
  private SameRows() {}

  public static boolean in(TableView then, TableView now) {
    return then == now
        || (then.id() == now.id()
            && then.schema().equals(now.schema())
            && liveCuts(then).equals(liveCuts(now))
            && then.rollups()
                .archivesIn(Interval.ALL)
                .equals(now.rollups().archivesIn(Interval.ALL))
            && in(then.buckets(), now.buckets()));
  }

  private static List<TaskCut> liveCuts(TableView table) {
    return table.cuts().stream().filter(TaskCut::hasLiveRows).toList();
  }

  private static boolean in(List<Bucket> then, List<Bucket> now) {
    Iterator<Bucket> later = now.iterator();
    return then == now
        || (then.size() == now.size() && then.stream().allMatch(each -> in(each, later.next())));
  }

  /**
   * Within a version, only a merge takes entries away. An append may be dated back, but adds rows.
   */
  private static boolean in(Bucket then, Bucket now) {
    if (then == now) {
      return true;
    }
    if (then.start() != now.start()
        || then.version() != now.version()
        || !then.pending().equals(now.pending())) {
      return false;
    }
    List<Entry> lost = new ArrayList<>();
    List<Entry> gained = new ArrayList<>();
    Bucket.compare(then, now, lost::add, gained::add);
    long last = lost.stream().mapToLong(Entry::lastCommit).max().orElse(0);
    return rowsOf(lost) == rowsOf(gained)
        && gained.stream()
            .allMatch(entry -> entry.source() == Entry.Source.MERGE && entry.lastCommit() <= last);
  }

  private static long rowsOf(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
  }
}
