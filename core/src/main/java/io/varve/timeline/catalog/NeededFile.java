package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Inbox;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.RejectFile;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file that something may come to read.
 *
 * @param what says to an operator what it holds, and for whom
 * @param segment null if it is no segment
 * @param derived whether the cluster makes it again if it is lost
 */
public record NeededFile(
    String what, FileRef file, @Nullable SegmentSummary segment, boolean derived) {
  public NeededFile(String what, FileRef file, @Nullable SegmentSummary segment) {
    this(what, file, segment, false);
  }

  /** What queries on a timeline read. */
  public static List<NeededFile> in(Timeline timeline) {
    return in("", timeline);
  }

  /** All that outlives a restore: tables, snapshots, history, rejected records and jobs. */
  public static List<NeededFile> in(CatalogImage image) {
    State state = image.thaw();
    List<NeededFile> files = new ArrayList<>(in(image.timeline()));
    state.snapshots.forEach(snapshot ->
        files.addAll(
            in(
                "snapshot " + snapshot.name() + " of ",
                Objects.requireNonNull(state.named.find(snapshot.commit())))));
    state.histories.forEach(
        history -> history.revisions().forEach(revision -> files.addAll(in(history, revision))));
    state.tables.forEach(table -> files.addAll(inInboxOf(table)));
    for (TableHistory history : state.histories) {
      if (history.dropped() != null) {
        files.addAll(inInboxOf(history.dropped().table()));
      }
    }
    for (RejectBook book : state.rejectBooks) {
      String what = "rejected records of stream " + book.stream() + " of " + book.table();
      book.files().forEach(kept -> files.add(new NeededFile(what, kept.file(), null)));
    }
    for (Job job : state.jobs) {
      FileRef request = job.spec().request();
      if (request != null && !job.finished()) {
        files.add(new NeededFile("the request of job " + job.id(), request, null));
      }
    }
    for (ReplaceLock lock : state.locks) {
      Job job = state.jobs.find(lock.job());
      if (job != null && rereadsItsInput(job.spec())) {
        files.addAll(readAgainBy(job, image.input(lock.id())));
      }
    }
    return files;
  }

  /**
   * Whether a job's next attempt may read files that its first lock pinned. Its locked hours do not
   * count, since each attempt takes their rows from the table's present files.
   */
  static boolean rereadsItsInput(JobSpec job) {
    boolean readsOnlyItsHours =
        job.kind() == JobSpec.Kind.UNDO
            || job.kind() == JobSpec.Kind.BACKFILL
            || (job.locksHours()
                && job.footprint() != null
                && List.of(job.table()).equals(job.sources()));
    return job.keepsCut() && !readsOnlyItsHours;
  }

  private static List<NeededFile> readAgainBy(Job job, Timeline input) {
    List<NeededFile> files = new ArrayList<>();
    for (TableView table : input.tables()) {
      if (job.spec().mayRead(table.name())) {
        Interval renewed =
            table.name().equals(job.spec().table()) ? job.spec().locked() : Interval.NONE;
        List<Bucket> read =
            table.buckets().stream().filter(each -> !renewed.contains(each.start())).toList();
        files.addAll(in("the input of job " + job.id() + " in " + table.name(), read));
      }
    }
    return files;
  }

  /** What running replaces read, and have staged. */
  public static List<NeededFile> byLocksIn(CatalogImage image) {
    List<NeededFile> files = new ArrayList<>();
    image
        .timeline()
        .locks()
        .forEach(lock -> {
          String whose = "replace " + lock.id() + " of ";
          files.addAll(in(whose, image.input(lock.id())));
          files.addAll(in(whose + lock.table(), lock.staged()));
        });
    return files;
  }

  /** What undoing a commit of a table would bring back. Empty if there is no such commit. */
  public static List<NeededFile> byUndoIn(CatalogImage image, String table, long commit) {
    for (TableHistory history : image.thaw().histories) {
      TableHistory.Revision revision = history.revisionIndex().find(commit);
      if (revision != null && history.name().equals(table)) {
        Inbox inbox =
            Optional.ofNullable(image.timeline().table(table))
                .filter(now -> now.id() == history.table())
                .map(TableView::inbox)
                .orElse(Inbox.NONE);
        List<Bucket> spares =
            revision.before().stream()
                .map(bucket -> inbox.sparesOf(bucket.start()))
                .map(all -> all.withEntries(all.committedAfter(revision.cut()), List.of()))
                .toList();
        return Stream.concat(
                in(history, revision).stream(), in("spare rows of " + table, spares).stream())
            .toList();
      }
    }
    return List.of();
  }

  private static List<NeededFile> inInboxOf(TableView table) {
    String what = "unsealed or spare rows of " + table.name();
    List<NeededFile> files = new ArrayList<>();
    for (Entry entry : table.inbox().entries()) {
      files.add(new NeededFile(what, entry.stored().file(), entry.stored().summary()));
    }
    for (Inbox.Append append : table.inbox().appends()) {
      RejectFile rest = append.replay() == null ? null : append.replay().rest();
      if (rest != null) {
        files.add(
            new NeededFile("records that a replay leaves to " + table.name(), rest.file(), null));
      }
    }
    return files;
  }

  /** The same file, as part of something else. */
  public NeededFile within(String whole) {
    return new NeededFile(whole + ": " + what, file, segment, derived);
  }

  private static List<NeededFile> in(TableHistory history, TableHistory.Revision revision) {
    return in(
        "the undo of commit " + revision.commit() + " of " + history.name(), revision.before());
  }

  private static List<NeededFile> in(String whose, Timeline timeline) {
    return timeline.tables().stream()
        .flatMap(table ->
            Stream.concat(
                in(whose + table.name(), table.buckets()).stream(),
                table.rollups().built().stream().flatMap(each -> in(whose + table.name(), each))))
        .toList();
  }

  private static Stream<NeededFile> in(String whose, StoredRollup rollup) {
    String what = "the rollup of " + whose + " in " + rollup.span();
    return rollup.files().map(each -> new NeededFile(what, each.file(), each.summary(), true));
  }

  private static List<NeededFile> in(String whose, List<Bucket> buckets) {
    List<NeededFile> files = new ArrayList<>();
    for (Bucket bucket : buckets) {
      String what = whose + " at " + Instant.ofEpochMilli(bucket.start());
      for (Entry entry : bucket.committed()) {
        files.add(new NeededFile(what, entry.stored().file(), entry.stored().summary()));
      }
    }
    return files;
  }
}
