package io.varve.worker.unique;

import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.worker.env.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the next seal takes from one table's inbox. */
final class SealPlan {
  /** With these bounds, a seal fits a command unless its first append nearly fills one. */
  private static final int MAX_BUCKET_COLUMNS = 50_000;

  private static final int MAX_ENTRIES = 10_000;

  /**
   * Rows that are set aside are merged up to this share of an output, which delays seals little.
   */
  private static final int MERGED_SHARE = 16;

  /** Two parts in a row have more than an output, so a bucket that adds this share catches up. */
  private static final int PASSING_SHARE = 4;

  final List<Inbox.Append> appends = new ArrayList<>();

  /** Entries that were set aside earlier, and are written anew with their buckets' new rows. */
  final List<Entry> merged = new ArrayList<>();

  /** The buckets whose rows it sets aside. */
  final Map<Long, Command.Closed> closed = new TreeMap<>();

  /** For the batches with rows of a closed bucket. A batch is stored whole or not at all. */
  final List<Command.DiscardAppend> refusals = new ArrayList<>();

  final LostFiles lostFiles;

  private final TableView table;
  private final int outputRows;
  private final List<Entry> entries = new ArrayList<>();
  private final SortedSet<Long> buckets = new TreeSet<>();

  /**
   * @param newRowsFirst whether the last seal took rows from aside, so that the others have a turn
   */
  SealPlan(TableView table, LostFiles lostFiles, int outputRows, boolean newRowsFirst) {
    this.lostFiles = lostFiles;
    this.table = table;
    this.outputRows = outputRows;
    Map<Long, String> lost = lostFiles.closedBuckets(table);
    List<Inbox.Append> mended = mended(table, lost);
    Map<Long, String> behind = new TreeMap<>();
    mended.forEach(part -> behind.put(part.mark().bucket(), part.mark().object()));
    if (mended.isEmpty() || newRowsFirst) {
      take(thatMayPass(behind.keySet(), beforeAnyRefusal(lost)));
    }
    if (appends.isEmpty()) {
      take(mended);
    } else {
      lost.forEach(this::close);
      behind.forEach(this::close);
    }
  }

  /** The first part of the rows that were set aside, for each bucket that can now check them. */
  static List<Inbox.Append> mended(TableView table, Map<Long, String> lost) {
    Set<Long> passed = new HashSet<>(lost.keySet());
    return table.inbox().asides().stream()
        .filter(each -> passed.add(each.mark().bucket()))
        .toList();
  }

  /**
   * The appends that need not wait for some mended buckets to catch up. Their rows of those are set
   * aside too, so they must be streams' rows, and fewer than a seal takes from there.
   */
  private List<Inbox.Append> thatMayPass(Set<Long> behind, List<Inbox.Append> waiting) {
    long rows = 0;
    for (Inbox.Append append : behind.isEmpty() ? List.<Inbox.Append>of() : waiting) {
      long own =
          Run.rowsOf(
              append.entries().stream().filter(each -> behind.contains(bucketOf(each))).toList());
      rows += own;
      if (rows > outputRows / PASSING_SHARE || (own > 0 && append.read() == null)) {
        return waiting.stream().takeWhile(each -> each.commit() < append.commit()).toList();
      }
    }
    return waiting;
  }

  private List<Inbox.Append> beforeAnyRefusal(Map<Long, String> lost) {
    List<Inbox.Append> waiting = table.inbox().waiting();
    SortedSet<Long> commits = new TreeSet<>();
    for (Inbox.Append append : lost.isEmpty() ? List.<Inbox.Append>of() : waiting) {
      append.entries().stream()
          .map(entry -> lost.get(bucketOf(entry)))
          .filter(object -> object != null && append.read() == null)
          .findFirst()
          .ifPresent(object -> {
            commits.add(append.commit());
            refusals.add(
                new Command.DiscardAppend(table.name(), append.firstOrigin(), false, object));
          });
    }
    return commits.isEmpty()
        ? waiting
        : waiting.stream().takeWhile(each -> each.commit() < commits.first()).toList();
  }

  private void take(List<Inbox.Append> candidates) {
    long rows = 0;
    for (Inbox.Append append : candidates) {
      boolean full =
          rows >= outputRows
              || entries.size() >= MAX_ENTRIES
              || buckets.size() * table.schema().columns().size() >= MAX_BUCKET_COLUMNS;
      if (full && (append.aside() != null || append.commit() > appends.getLast().commit())) {
        break;
      }
      rows += append.rows();
      appends.add(append);
      entries.addAll(append.entries());
      append.entries().forEach(entry -> buckets.add(bucketOf(entry)));
    }
  }

  /** Its rows of a bucket go into the last part that is set aside, if that still fits a seal. */
  private void close(long bucket, String object) {
    if (!buckets.remove(bucket)) {
      return;
    }
    List<Inbox.Append> parts = table.inbox().asidesOf(bucket);
    long rows = Run.rowsOf(entries.stream().filter(each -> bucketOf(each) == bucket).toList());
    if (parts.isEmpty() || parts.getLast().rows() + rows > outputRows) {
      closed.put(bucket, new Command.Closed(bucket, object, 0, 0));
    } else {
      Inbox.Append last = parts.getLast();
      int count = mergeLastOf(last.entries(), rows);
      closed.put(bucket, new Command.Closed(bucket, object, last.mark().id(), count));
    }
  }

  /** Each entry that stays has over twice the rows of the next, so that few pile up. */
  private int mergeLastOf(List<Entry> old, long newRows) {
    long rows = newRows;
    int count = 0;
    for (Entry entry : old.reversed()) {
      long own = entry.stored().summary().rows();
      if (lostFiles.contains(entry) || own > 2 * rows || rows + own > outputRows / MERGED_SHARE) {
        break;
      }
      rows += own;
      count++;
    }
    merged.addAll(old.subList(old.size() - count, old.size()));
    return count;
  }

  /** All that it reads. Of two rows with one identity, the earlier here wins. */
  List<Entry> inputs() {
    List<Entry> all = new ArrayList<>(merged);
    all.addAll(entries);
    return all;
  }

  /** The parts that it takes from aside. */
  List<Command.Reopened> reopened() {
    return appends.stream()
        .map(Inbox.Append::aside)
        .filter(Objects::nonNull)
        .map(mark -> new Command.Reopened(mark.bucket(), mark.id()))
        .toList();
  }

  /** The table's entries with which it compares its rows. */
  List<Entry> probed() {
    return Bucket.committedOf(
        buckets.stream().map(table::bucket).filter(Objects::nonNull).toList());
  }

  /** Whether it must wait for a job that is about to commit. */
  boolean isHeld(Timeline timeline) {
    return buckets.stream().anyMatch(bucket -> table.holdsSealsOut(bucket, timeline));
  }

  /**
   * Whether to try although it is held. A refusal reserves the bucket, so that a queue of jobs
   * cannot keep a dimension table's seals out for good.
   */
  boolean reserves() {
    return table.schema().keyed() && table.inbox().reserved() == null;
  }

  /** For each of its inputs, the oldest cut that it is early for. */
  List<Long> sides() {
    BackfillCuts cuts = new BackfillCuts(table);
    List<Long> sides = new ArrayList<>(Collections.nCopies(merged.size(), BackfillCuts.LATE));
    for (Inbox.Append append : appends) {
      append.entries().forEach(entry -> sides.add(cuts.sideOf(bucketOf(entry), append)));
    }
    return sides;
  }

  long bucketOf(Entry entry) {
    return Run.bucketOf(table.schema(), List.of(entry));
  }
}
